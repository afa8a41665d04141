# A reused address stranded clients for good

- **Found by** an outside test of the operator's tools, by a model.
- **How it showed.** A restarted pod got another's old IP address. Clients never reached one node again, although status said healthy.
- **Cause.** A client kept one connection for each name and checked only the cluster's id. The wrong node answered its pings, so it never dialled again.
- **Fix.** Each connection first asks for the node's status, and each call names the node that it is meant for. A call for another is not sent, and the name is looked up again after a second.
  A new, smaller request would not have worked with nodes of 0.5.0. The connection stays open for maps, since the map may be what is wrong.
  The first version took the refusal of a node that waits to join for a greeting; eight storm seeds showed that.
- **Cost.** One status for each new connection, and one more round trip when a detour takes over.
- **Test.** `ReusedAddressesTest`.

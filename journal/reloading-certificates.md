# Reloading certificates

In 0.4.0 a renewal needed restarts, only the first authority in `ca.pem` counted, and HTTPS used the members' ten-year certificate, which some browsers refuse.
So a rolling change of authority failed, and every Meridian service held a key that could pose as a node.

| Question | Options | Chosen, and why |
|---|---|---|
| What starts a reload | A signal; a command; watching the folder; a look at each handshake; comparing bytes each second | The last. It needs no step on 600 machines, works for Java clients and for swapped links, and keeps a hung disk away from handshakes. |
| Files that are half replaced | Take them; keep the old | Keep the old, unless the new member's certificate verifies against the new `ca.pem`. Otherwise one wrong copy would cut a node off at its next reconnection, long after the mistake. |
| Open connections | Close them; keep them | Keep them. Closing all would turn each renewal into elections. A lost key therefore still needs a rolling restart. |
| A short certificate | Shorten the members'; add one for HTTPS | Add one, of 397 days. A forgotten renewal then stops HTTPS, and not replication. |
| Where status warns | Among a node's problems; apart | Apart. A problem makes `/ready` fail, and all nodes share one certificate, so all would have left their balancer on the same day. |

The HTTPS certificate is good only for a server. That alone would still let a service pose as a node towards Java clients, which check no names, and collect their tokens.
So the calling end demands a certificate that is good for both ends.

Each new authority has a name of its own, since some clients look an authority up by name alone.

On three real nodes that began with 0.4.0's credentials, a renewal and then a whole change of authority took effect with no restart. `curl` worked after the first two
steps of the change, and after the third a token worked and the old key was refused. 0.4.0 also ran on the new credentials, and rolled to this release on them.

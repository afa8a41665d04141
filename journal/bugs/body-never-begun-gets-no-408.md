# A body that never began got no 408

- **Found by** an outside test of Meridian's service, by a model.
- **How it showed.** A POST's headers came, and then nothing. After 75 s there was no reply, and a full server could not have shed the connection.
- **Cause.** The timeout was made to free the room of bodies, so it applied only to those that held some.
- **Fix.** It applies to any unfinished request, and counts from the `100 Continue` where one was owed.
- **Cost.** None.
- **Test.** `WebServerTest.aBodyThatStopsArrivingGivesItsRoomBack`, with an empty part.

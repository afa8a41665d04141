# A profile that was loaded again stopped the car's feed

- **Found by** an outside tester of 0.7.0, a model.
- **How it showed.** The owner dropped `meridian-truck` and loaded it again. The services' token lost that name, and each request of the car's feed with an unknown road waited 10 s and got 503. `/ready` gave 200.
- **Cause.** A new space takes its name from a dropped namesake's tokens, and the loader did not say that it was the same member of the family. Timetables lost their tokens in the same way, and a first profile had the same effect on a token that named only the car.
- **Fix.** The tokens hold if one of them names the car's space too. A first load is refused while a running service says that its token lacks the space. A service that cannot open a profile which drives answers at once, and fails `/ready`. `meridian_unreadable_spaces` and its alert cover every member. Journeys no longer walk in straight lines when the map is only unreadable.
- **Test.** `FamilyTest`, on a node with credentials.
- **Cost.** A profile's first load waits 3 s if some token may write to the car's space and not to the profile's.

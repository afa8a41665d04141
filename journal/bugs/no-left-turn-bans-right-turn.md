# `no_left_turn` banned the right turn

- **Found by** an outside test of the clients, by a model.
- **How it showed.** A side street met an unsplit one-way street that runs to the right. The right turn got a detour of 2,000 m.
- **Cause.** `Bans` dropped the movements that cannot be driven before it asked which fit the restriction's kind. None was left that did, so it banned the others.
- **Fix.** It chooses by kind first. A restriction that names only an impossible movement is reported as left out.
- **Cost.** A loaded map gets the fix when it is released again from its file.
- **Test.** `SmallMapsTest.aBanOnATurnAgainstAOneWayStreetBansNoOtherTurn`.

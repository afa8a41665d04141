# A route made a banned U-turn by driving to and fro

- **Found by** an outside test of routing, by a model.
- **How it showed.** In the 12 m gap of a dual carriageway the car turned round twice, and then took the banned way. The ban cost 3.5 s.
- **Cause.** A ban is a sequence of segments. Turning round broke the sequence, and a second turn put the car where it had been, without its memory.
- **Fix.** `Bans` also bans the second turn on the via ways. The first stays allowed, so a car can still back out of a gap whose other exits are closed.
- **Cost.** A few more copies for each `no_*` restriction via two-way ways. A loaded map gets the fix when it is released again from its file.
- **Test.** `RandomMapsTest`, whose towns now have this rule, and which fails without the fix.
- **Considered.** A state that suspends the ban and takes it up again. It needs a second kind of memory, and leads only to states that the car has been in already.

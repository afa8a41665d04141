# A turn ban with `hour_on` held all day

**Found by** an outside test of Meridian's maps, by a model.

**How it showed.** A left turn that was banned from 7 to 9 gave a detour of 1,800 m at every hour, and the loader counted no conditional tag.

**Cause.** Conditions were known only by the suffix `:conditional`.

**Fix.** `Conditions` also knows the older `hour_on`, `day_on` and `date_on`. They make a restriction or an access value of `no` conditional.

**Cost.** A map must be released again to gain from it.

**Test.** `MapFilesTest.whatCannotBeObeyedOrReadBansNothingAndIsCounted` and `TagsTest`, which failed before the fix.

**On the way.** Ignoring every access tag beside such hours would open a private road that has opening hours.

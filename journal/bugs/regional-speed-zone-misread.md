# Regional speed zones were read as the general ones

**Found by** an outside test of Meridian's maps, by a model.

**How it showed.** On `maxspeed=BE-BRU:urban`, which is 30 km/h, the car drove as if the limit were 50.

**Cause.** The pattern accepted a region, but the table had none, and the fallback skipped the country.

**Fix.** A zone is looked up by region, then country, then kind. The table gained the regions and countries in which OSRM's car profile has a lower limit, and three with a higher one.

**Cost.** A map must be released again to gain from it.

**Test.** `TagsTest.aSpeedLimitIsReadInEachSpelling`, whose new cases failed before the fix.

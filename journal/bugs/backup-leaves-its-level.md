# A backup carried level 5's rows into a cluster at level 4

A map with zones loads only at level 5, since 0.4.0 would misread it. But a backup did not say at which level it was made, so either release restored it into a
cluster of 0.4.0. On real processes a service of 0.4.0 then got 245 of 500 routes wrong, with times such as 2^50 ms. An outside test found it.

A backup from level 5 now has format 4, which 0.4.0 refuses by name, and a restore refuses it at level 4. The parts are those of format 3.

This also refuses the backups that would have done no harm. The runtime cannot tell them apart, since it does not know what a program's rows mean.
Making 0.4.0's service stumble over such a map would have mended only Meridian, and with an error that explains nothing.

# A voter with a full disk elected two rivals in turn, and helped neither

**How it showed.** In seed 151001956 at a6d594bb, a run took over 5 s beside a low disk and a cut link.

**Cause.** The cut parted two voters, and the third had a full disk and was behind. It reached both, so it took them for a majority and ignored their entries.
It gives in [once a leader has asked for 3 s](reboot-beside-withdrawn-node.md), but that count began again in each term. Since it followed neither, it voted for each in turn: seven terms in 3.6 s, with no commit.

**Fix.** The count begins again only if something has been committed meanwhile. In that seed the group then has a leader 4.2 s after the cut, which is close to the 5 s allowed.

**Test.** `HeadroomTest`, whose first case fails without the fix.

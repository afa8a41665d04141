# Reading a tag once

## The problem

Outside testers found eight wrong routes for trucks, bikes and walkers. Seven readers each looked up a tag's forms in their own way, and none read a condition.

## Options

| Option | Result |
|---|---|
| One resolver that answers `key, mode, lanes, direction` for every reader | Not built. The readers differ for good reasons: the most specific access key decides, while every size limit binds, and of speeds the lowest counts. The resolver would have had three modes. |
| Rewrite the value in place, so that `yes @ delivery` becomes `hgv=delivery` | Dropped on paper. It narrows a road that had no ban, and a weight limit has no value for "only with business there". |
| Fold conditions into plain tags, and judge once for each purpose of a trip | Chosen. No reader knows of conditions. A road that is closed to a passing trip and open to a visitor is destination-only, whichever tag made the exception. |

Tags without a condition are not copied, and a second judgment happens only where an exception changes a tag.

## The check

`SpellingsTest` draws up to four tags, spells each plainly, by both directions, by lanes or by a condition, and demands the same verdict on ways and on gates: 5,000 draws for each shipped profile.
OSRM's own scenarios for bikes and walkers have not been run. `check-routes.py` still knows no conditions.

## Walks that leave an enclosure

A second foothold fails on a large island. Weighing private metres tenfold would let any walker take a private short cut that saves enough.
So private paths open only once a flood has shown that no public way exists, and then the fewest crossings win. That search looks twice as far as the limit, so that a short cut does not stand in for a lawful way that is merely too long.

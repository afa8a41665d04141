# A leg to a stop that no car can leave differs from the table

A stop S lies on a one-way road that leaves the map. The table says 158 s from A to S, and a route A, S, B has a first leg of 58 s.

Three promises meet here:

1. A table's cell is the route of just that pair.
2. A trip ends at the nearest point of a road if a car can drive there. So A to S ends on the one-way road.
3. A route's legs join up into one drive.

No road leads from that point to B. By 3 the first leg must therefore end elsewhere, and by 1 and 2 it then differs from the cell.

Each way out that I tried gives up one of the three:

- Moving S in the table only if it is both a source and a destination makes a cell depend on the rest of the request. That breaks 1, and tables that are asked for in parts.
- Moving S in every request sends a car that could drive to the door to a point 700 m away. That breaks 2.
- Letting the second leg start at the moved point gives a line with a jump, and a time that no car can meet. That breaks 3.
- `NoRoute` fails a whole tour over one address at the edge of an extract.

So the bound stands. The reply's `waypoints` say where each stop went, and a table at those points equals the legs. `tools/bounds/legs-at-scrap-differ.py` checks that.

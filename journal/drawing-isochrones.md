# Drawing isochrones

## The problem

A reach set took four calls, two of them writes, and gave ids without positions. A map needs polygons, from a place or to it.

## Options

The times come from the descent that reach sets and tables use. Only the last way to draw them was built.

| Option | Verdict |
|---|---|
| A concave hull of the reached nodes | It covers roads that are not reached, such as a river's other bank or a closed quarter. |
| Contours over a triangulation of the nodes | Its time and memory grow with the nodes, and an hour's drive has very many. |
| **Draw the roads' times on a grid, and trace its contours** | Memory is fixed. Roads that are not reached are drawn too, so a point is inside just if its nearest road is, as for a route. |

Marching squares gives the lines, and JTS joins them into polygons with holes. Simplifying each area could make a small one stick out of a larger, so only points on straight lines are dropped.
The roads are walked twice, first for their extent, so that none is stored.

## Wrong guesses

- A road was taken to be banned for a trip through a zone if either of its nodes lay on the place's network. `IsochronesTest` found a route that disagreed at its second seed. The walk now asks what routes ask.
- Regional services seemed to draw other areas than a whole one. The areas were equal, but JTS began their rings at other points in each call. They are now normalized.

## Measured

Medians of seven requests for two limits each, through HTTP on an overloaded machine:

| | 5 and 10 minutes | 30 and 60 minutes | A day, once |
|---|--:|--:|--:|
| Utrecht | 164 ms | 106 ms | |
| A generated map of 12 million edges, two sets of places | 193 and 73 ms | 1.1 and 0.6 s | 3.0 s |

`IsochronesTest` passed 200 seeds, and keeps 24.

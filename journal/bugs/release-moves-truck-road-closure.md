# A renumbering moved a truck's closure to a road 16 km away

- **Who found it.** An outside tester of 0.7.0, a model.
- **How it showed.** The loader listed the closure as a leftover, and the street that now had its ids was closed for all.
- **Cause.** Side roads and copies knew roads by ids alone. Only the cells asked whether a vertex had moved.
- **Fix.** One test of 500 m serves all, and side roads and incidents store their places; see [the design](../traffic-belongs-to-roads.md). Under 0.7.0's rules the profiles' old maps supply the place, which protects the car's roads but not those that only trucks have.
- **Test.** `RoadsByPlaceTest`.
- **Cost.** A second small row for each side road.

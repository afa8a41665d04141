// Prints the directions through some stops, with OSRM's own JavaScript clients.
//   node directions.js URL '[[LONGITUDE,LATITUDE],...]'
const assert = require("node:assert");
const { OSRM } = require("osrm-rest-client");
const instructions = require("osrm-text-instructions")("v5");

async function main(url, stops) {
  assert(url, "name the service, or the client would ask a public one");
  const osrm = OSRM({ osrm: url });
  const coordinates = JSON.parse(stops);
  const { waypoints } = await osrm.nearest({ coordinates: coordinates.slice(0, 1), number: 3 });
  assert.equal(waypoints.length, 3);
  await assert.rejects(
    osrm.trip({ coordinates }),
    (error) => error.response.body.code === "NotImplemented",
  );

  const table = await osrm.table({ coordinates, annotations: "duration,distance" });
  const apart = await osrm.route({ coordinates, continue_straight: false });
  for (const [i, leg] of apart.routes[0].legs.entries()) {
    assert.equal(leg.duration, table.durations[i][i + 1]);
    assert(Math.abs(leg.distance - table.distances[i][i + 1]) < 0.2);
  }

  const { legs } = (await osrm.route({ coordinates, steps: true })).routes[0];
  for (const [legIndex, leg] of legs.entries()) {
    for (const step of leg.steps) {
      console.log(instructions.compile("en", step, { legIndex, legCount: legs.length }));
    }
  }
}

main(...process.argv.slice(2));

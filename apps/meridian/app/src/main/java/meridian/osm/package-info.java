/** From an OpenStreetMap file to the graph that a car may drive. */
@NullMarked
package meridian.osm;

import org.jspecify.annotations.NullMarked;

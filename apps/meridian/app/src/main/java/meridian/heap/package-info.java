/** How a service divides its heap. Start at {@link meridian.heap.HeapBudget}. */
@NullMarked
package meridian.heap;

import org.jspecify.annotations.NullMarked;

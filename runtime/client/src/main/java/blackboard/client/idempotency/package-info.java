/** Makes a call under an idempotency key apply once, whoever repeats it. */
@NullMarked
package blackboard.client.idempotency;

import org.jspecify.annotations.NullMarked;

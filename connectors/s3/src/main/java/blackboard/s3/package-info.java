/** S3 as the target of continuous backups. No node loads it. */
@NullMarked
package blackboard.s3;

import org.jspecify.annotations.NullMarked;

/** Routes consumer group requests to the coordinator of their offsets topic partition. */
@NullMarked
package io.runflat.groups;

import org.jspecify.annotations.NullMarked;

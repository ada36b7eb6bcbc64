/** The replicas' side of tiered storage: uploads, retention and reads of remote offsets. */
@NullMarked
package io.runflat.replication.remote;

import org.jspecify.annotations.NullMarked;

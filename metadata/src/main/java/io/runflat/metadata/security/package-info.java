/** ACLs, SCRAM credentials and client quotas. */
@NullMarked
package io.runflat.metadata.security;

import org.jspecify.annotations.NullMarked;

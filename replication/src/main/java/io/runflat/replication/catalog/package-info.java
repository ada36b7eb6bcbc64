/** What the brokers keep in the object store so that a cluster can be restored from it. */
@NullMarked
package io.runflat.replication.catalog;

import org.jspecify.annotations.NullMarked;

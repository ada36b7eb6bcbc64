/** What a broker tells operators about its directories and the progress of its backfill. */
@NullMarked
package io.runflat.replication.status;

import org.jspecify.annotations.NullMarked;

/** The participant of transactions, and the messages between participants and coordinators. */
@NullMarked
package io.runflat.replication.transaction;

import org.jspecify.annotations.NullMarked;

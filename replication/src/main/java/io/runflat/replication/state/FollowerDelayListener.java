package io.runflat.replication.state;

/** Receives, on a shard's event loop, the time that a follower took to answer each message of its live connection. */
public interface FollowerDelayListener {
    void onFollowerDelay(int followerId, long delayNanos);
}

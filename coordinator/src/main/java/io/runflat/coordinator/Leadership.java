package io.runflat.coordinator;

/** What a coordinator holds only while it leads in one epoch, such as sessions, timers and held requests. */
public interface Leadership {
    /** Cancels the timers and fails the held requests. */
    void close();
}

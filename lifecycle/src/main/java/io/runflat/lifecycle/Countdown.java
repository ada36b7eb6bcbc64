package io.runflat.lifecycle;

/** Runs an action on the last of a fixed number of calls. Single-threaded. */
final class Countdown implements Runnable {
    private final Runnable action;
    private int remainingCount;

    Countdown(int count, Runnable action) {
        this.remainingCount = count;
        this.action = action;
    }

    @Override
    public void run() {
        if (--remainingCount == 0) {
            action.run();
        }
    }
}

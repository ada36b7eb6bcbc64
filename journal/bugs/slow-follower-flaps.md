# A follower that could not keep up rejoined the ISR after every skip

A reviewer (a model) found it by reading. It was not run on real processes.

**Cause.** Falling behind restarted the readmission delay only while that delay ran. A follower that was slightly too slow fell behind later than that, skipped to the
tail, was admitted at once, and held up commits until its next removal.

**Fix.** From its second catch-up since the removal until its admission, each one restarts the delay. A follower that is needed is still admitted at once.

**Test.** `LagDetectorTest.followerThatFallsBehindLessOftenThanOncePerDelayIsNotDueAfterASkip`.

**Cost.** A removed follower that needs two catch-ups waits one more delay, which is 0.5 s unless it has relapsed, and at most 16 s.

# A controller acknowledged an entry after voting against it

A tester (a model) suspended a follower's replication thread with a debugger while it voted. A committed entry was lost.

**Cause.** Ratis 3.3.0 checks the term, releases its monitor, appends and acknowledges (RATIS-2644).

**Fix.** `PeerRequestHandler` reads the term again under that monitor, and starts no forced election between the check and the append.

Other upstream fixes since 3.3.0, on paths that we use:

| Fix | Here |
|---|---|
| RATIS-2902, a snapshot drops queued writes | A snapshot is refused until the log is flushed |
| RATIS-2645, failed write of the term file | [The member restarts](limits-8-term-file-error-ends-elections.md) |
| RATIS-2731 and 2719, hangs in close | [Avoided, and bounded](controller-8-full-disk-halts-controller.md) |
| RATIS-2906, a write completes before its flush | The match index was already limited to the flush index |
| RATIS-2761, the election locks the wrong object | Not guarded. By reading, a member that votes stops being a candidate, and a failed or torn term file leads to a restart or a rebuild |
| RATIS-2646, late step-down | Not guarded. No follower acknowledges the old term |

**Tests.** `PeerRequestHandlerTest`.

**Cost.** None known.

/*
 * The compaction of an aborted transaction, on replicas that copy ranges and snapshots from each other.
 *
 * The log has a key's committed value, an aborted record of that key, and the abort batch. The first two are in range
 * 0. A replica's index hides the aborted record from readers and from passes. compaction.pml has the rules that abort
 * batches share with tombstones. Follows CompactionPlanner, TransactionFilter, TransactionTable and PurgeGuard.
 */
#define BROKER_COUNT 3
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif

/* Range 0 of each replica. */
bool held[BROKER_COUNT];
bool hasValue[BROKER_COUNT];
bool hasAborted[BROKER_COUNT];
bool clean[BROKER_COUNT];

/* The transaction in each replica's table. */
#define OPEN 0
#define INDEXED 1
#define PURGED 2
byte table[BROKER_COUNT];

/* A pass keeps the table from its start. */
bool inPass[BROKER_COUNT];
bool passKnowsAbort[BROKER_COUNT];

bool mayPurge[BROKER_COUNT];
byte faultCount;

#define IS_STALE(b, source) (table[b] == PURGED && !clean[source])

#ifdef NO_STABLE_OFFSET
#define IS_DECIDED(b) true
#else
#define IS_DECIDED(b) (table[b] != OPEN)
#endif
#ifdef NO_STALE_PASS_CHECK
#define MAY_COMPACT(b) (held[b] && IS_DECIDED(b))
#else
#define MAY_COMPACT(b) (held[b] && IS_DECIDED(b) && !IS_STALE(b, b))
#endif
#ifdef NO_STALE_READ_CHECK
#define SERVES(b) (held[b] && table[b] != OPEN)
#else
#define SERVES(b) (held[b] && table[b] != OPEN && !IS_STALE(b, b))
#endif

#define copyRange(p) \
  held[b] = true; hasValue[b] = hasValue[p]; hasAborted[b] = hasAborted[p]; clean[b] = clean[p]; inPass[b] = false

#define checkLog(b) \
  assert(!held[b] || hasValue[b]); \
  assert(!SERVES(b) || !hasAborted[b] || table[b] == INDEXED)

proctype broker(byte b; byte p; byte q) {
  end: do
  :: atomic {
      if
      /* The abort batch commits here, or a skip installs a peer's table. */
      :: table[b] == OPEN -> table[b] = INDEXED
      :: table[p] != OPEN -> table[b] = table[p]
      :: table[q] != OPEN -> table[b] = table[q]
      :: MAY_COMPACT(b) -> inPass[b] = true; passKnowsAbort[b] = table[b] == INDEXED
      /* A record that is not known to be aborted supersedes the value. */
      :: inPass[b] ->
        hasValue[b] = hasValue[b] && (passKnowsAbort[b] || !hasAborted[b]);
        hasAborted[b] = hasAborted[b] && !passKnowsAbort[b];
        clean[b] = true; inPass[b] = false
      /* The answers of the peers may be arbitrarily old when the purge runs. */
      :: clean[0] && clean[1] && clean[2] -> mayPurge[b] = true
      :: mayPurge[b] && clean[b] && table[b] == INDEXED -> table[b] = PURGED
      /* Repair, backfill and the replacement of a stale range. */
      :: held[p] && !IS_STALE(b, p) -> copyRange(p)
      :: held[q] && !IS_STALE(b, q) -> copyRange(q)
      /* An empty disk, or an old one from before the abort. */
      :: b > 0 && faultCount < MAX_FAULTS ->
        if :: held[b] = true :: held[b] = false fi;
        hasValue[b] = held[b]; hasAborted[b] = held[b]; clean[b] = false; table[b] = OPEN;
        inPass[b] = false; mayPurge[b] = false; faultCount++
      fi;
      checkLog(0); checkLog(1); checkLog(2)
    }
  od
}

init {
  byte b;
  atomic {
    for (b : 0 .. BROKER_COUNT - 1) {
      held[b] = true; hasValue[b] = true; hasAborted[b] = true
    }
    run broker(0, 1, 2); run broker(1, 2, 0); run broker(2, 0, 1)
  }
}

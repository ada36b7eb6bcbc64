/*
 * Compaction of one key on replicas that compact independently and copy ranges from each other.
 *
 * Range 0 has the key's value, range 1 its tombstone, and range 2 optionally a new value. Clean and purge offsets count
 * ranges. Follows CompactionPass, LogCompactor, PeerBatchReader and PurgeGuard.
 */
#define BROKER_COUNT 3
#define RANGE_COUNT 3
#ifndef MAX_FAULTS
#define MAX_FAULTS 1
#endif

typedef Range { bool held; bool hasRecord; byte cleanOffset; bool purged }
typedef Log { Range range[RANGE_COUNT] }

Log logs[BROKER_COUNT];
bool member[BROKER_COUNT];
bool mayPurge[BROKER_COUNT];
/* Whether the controller would recognize a disk of broker 1 from before its first range was clean. */
bool witnessed;
bool rolledBack;
bool rewritten;
bool tombstonePurged;
byte faultCount;

/* The pass of each broker: the ranges below mapEnd are mapped, and mapLast is the last of them with a record. */
byte mapEnd[BROKER_COUNT];
byte mapLast[BROKER_COUNT];

#define R(b, r) logs[b].range[r]
#define IS_CLEAN(b) (R(b, 0).held && R(b, 0).cleanOffset >= 2 && R(b, 1).held)
#define IS_STALE(b) (R(b, 0).held && R(b, 0).cleanOffset < 2)
/* The first two replicas are symmetric. */
#define CAN_FAIL(b) (b > 0 && faultCount < MAX_FAULTS)

#ifdef NO_ALL_REPLICAS
#define HAS_EXPIRED(b) IS_CLEAN(b)
#else
#if defined(UNDETECTED_ROLLBACK) && !defined(NO_CLEAN_WITNESS)
#define REPORTS_EXPIRY(b) (!member[b] || (IS_CLEAN(b) && (b != 1 || witnessed)))
#else
#define REPORTS_EXPIRY(b) (!member[b] || IS_CLEAN(b))
#endif
#define HAS_EXPIRED(b) (REPORTS_EXPIRY(0) && REPORTS_EXPIRY(1) && REPORTS_EXPIRY(2))
#endif

#ifdef NO_STALE_COPY_CHECK
#define ADMITS_FIRST(b, p) true
#else
#define ADMITS_FIRST(b, p) (!(R(b, 1).held && R(b, 1).purged) || R(p, 0).cleanOffset >= 2)
#endif
#ifdef NO_PURGED_COPY_CHECK
#define ADMITS_SECOND(b, p) true
#else
#define ADMITS_SECOND(b, p) (!R(p, 1).purged || !IS_STALE(b))
#endif

#ifdef NO_PURGED_MAP_CHECK
#define MAY_MAP_PEER(b, p) (R(b, 0).held && !R(b, 1).held && R(p, 1).held)
#else
#define MAY_MAP_PEER(b, p) (R(b, 0).held && !R(b, 1).held && R(p, 1).held && ADMITS_SECOND(b, p))
#endif

#define setRange(b, r, isHeld, record, clean, isPurged) \
  R(b, r).hasRecord = record; R(b, r).cleanOffset = clean; R(b, r).purged = isPurged; R(b, r).held = isHeld

#define endPass(b) mapEnd[b] = 0; mapLast[b] = 0

/* A pass ends when one of its ranges is replaced by a copy. */
#define copyRange(b, p, r) setRange(b, r, true, R(p, r).hasRecord, R(p, r).cleanOffset, R(p, r).purged); endPass(b)

inline loadOldDisk(rangeCount) {
  setRange(b, 0, (rangeCount > 0), (rangeCount > 0), 0, false);
  setRange(b, 1, (rangeCount > 1), (rangeCount > 1), 0, false);
  setRange(b, 2, false, false, 0, false);
  endPass(b); mayPurge[b] = false; faultCount++
}

inline checkLog(id) {
  /* A complete replica yields the key's last state. */
  if
  :: R(id, 0).held && R(id, 1).held && R(id, 2).held ->
    assert(R(id, 2).hasRecord == rewritten);
    assert(rewritten || R(id, 1).hasRecord || !R(id, 0).hasRecord)
  :: else
  fi;
  /* Without faults, a consumer that changes replicas cannot read the value and then miss its tombstone. */
  assert(faultCount > 0 || rewritten || !tombstonePurged || !R(id, 0).hasRecord)
}

proctype broker(byte b; byte p; byte q) {
  end: do
  :: atomic {
      if
      /* Map consecutive held ranges. A full map ends the first phase early. */
      :: mapEnd[b] == 0 && R(b, 0).held && R(b, 1).held ->
        mapEnd[b] = 2; mapLast[b] = R(b, 1).hasRecord
      :: mapEnd[b] == 0 && R(b, 0).held && R(b, 1).held && R(b, 2).held ->
        mapEnd[b] = 3; mapLast[b] = (R(b, 2).hasRecord -> 2 : R(b, 1).hasRecord)
      /* Map an absent range from a peer's copy, and later the next held range. */
      :: mapEnd[b] == 0 && MAY_MAP_PEER(b, p) -> mapEnd[b] = 2; mapLast[b] = R(p, 1).hasRecord
      :: mapEnd[b] == 0 && MAY_MAP_PEER(b, q) -> mapEnd[b] = 2; mapLast[b] = R(q, 1).hasRecord
      :: mapEnd[b] == 2 && !R(b, 1).held && R(b, 2).held ->
        mapEnd[b] = 3; mapLast[b] = (R(b, 2).hasRecord -> 2 : mapLast[b])
#ifdef NO_CONSECUTIVE_RANGES
      :: mapEnd[b] == 0 && R(b, 0).held && !R(b, 1).held && R(b, 2).held ->
        mapEnd[b] = 3; mapLast[b] = (R(b, 2).hasRecord -> 2 : 0)
#endif
      /* Each replacement is atomic, and a crash may follow it. The parts of a large segment are replaced last first. */
      :: R(b, 0).cleanOffset < mapEnd[b] ->
        R(b, 0).hasRecord = R(b, 0).hasRecord && mapLast[b] == 0; R(b, 0).cleanOffset = mapEnd[b]
      :: mapLast[b] == 2 && R(b, 1).hasRecord -> R(b, 1).hasRecord = false
      :: mapEnd[b] > 0 -> endPass(b)
      /* The answers of the peers may be arbitrarily old when the purge runs. */
      :: member[b] && HAS_EXPIRED(b) -> mayPurge[b] = true
      :: mayPurge[b] && IS_CLEAN(b) && R(b, 1).hasRecord ->
        R(b, 1).hasRecord = false; R(b, 1).purged = true; tombstonePurged = true
      /* Repair, backfill and the replacement of a stale range, from any peer. */
      :: R(p, 0).held && ADMITS_FIRST(b, p) -> copyRange(b, p, 0)
      :: R(q, 0).held && ADMITS_FIRST(b, q) -> copyRange(b, q, 0)
      :: R(p, 1).held && ADMITS_SECOND(b, p) -> copyRange(b, p, 1)
      :: R(q, 1).held && ADMITS_SECOND(b, q) -> copyRange(b, q, 1)
      :: !R(b, 2).held -> setRange(b, 2, true, rewritten, 0, false)
      /* A replica is removed, and later added again with the data that it has kept. */
      :: CAN_FAIL(b) && member[b] -> member[b] = false; faultCount++
      :: !member[b] -> member[b] = true
      :: CAN_FAIL(b) -> loadOldDisk(0)
      :: CAN_FAIL(b) -> loadOldDisk(1)
      :: CAN_FAIL(b) -> loadOldDisk(2)
#ifdef UNDETECTED_ROLLBACK
      :: b == 1 && IS_CLEAN(b) -> witnessed = true
      /* It does not count as a fault, since nothing marks the restored range as stale. */
      :: b == 1 && !witnessed && !rolledBack -> loadOldDisk(2); faultCount--; rolledBack = true
#endif
      fi;
      witnessed = witnessed && IS_CLEAN(1);
      checkLog(0); checkLog(1); checkLog(2)
    }
  od
}

init {
  byte b;
  atomic {
    if :: skip :: rewritten = true fi;
    for (b : 0 .. BROKER_COUNT - 1) {
      member[b] = true;
      setRange(b, 0, true, true, 0, false);
      /* The last replica was down when the key was deleted, and has skipped the tombstone. */
      setRange(b, 1, (b < BROKER_COUNT - 1), (b < BROKER_COUNT - 1), 0, false);
      setRange(b, 2, true, rewritten, 0, false)
    }
    run broker(0, 1, 2); run broker(1, 2, 0); run broker(2, 0, 1)
  }
}

/*
 * With WAL_BYPASS, which needs TAIL_JOIN: a leader that appends without its disk (WalBypassPolicy, JournalBypass). It
 * may start and end at any time. In every macro and inline, `self` is the acting broker.
 */

#ifdef WAL_BYPASS
byte bypassing, may_drop;     /* Sets of leaders. */
byte journaled[BROKER_COUNT]; /* During a bypass: the part of the log that has WAL entries. */
byte bypass_count;

#define IS_BYPASSING HAS(bypassing, self)
#define BYPASS_CANDIDATES BIT(metadata.leader)
#define JOURNALED_LOG (IS_BYPASSING -> journaled[self] : log[self])

/* The rest of the log becomes WAL entries, and the dropped records a skip. */
#define update_journal() journaled[self] = (IS_BYPASSING -> log[self] : 0)
#define end_bypass() bypassing = bypassing & ~BIT(self); may_drop = may_drop & ~BIT(self); journaled[self] = 0

#if defined(NO_COMMITTED_DROP)
#define DROPPABLE_RECORDS (HELD(self) & ALL_RECORDS & ~journaled[self])
#elif defined(NO_UNJOURNALED_DROP)
#define DROPPABLE_RECORDS (HELD(self) & acknowledged)
#else
#define DROPPABLE_RECORDS (HELD(self) & acknowledged & ~journaled[self])
#endif

/* An open proposal could flag the leader as complete again. */
#if defined(NO_INCOMPLETE_FLAG)
#define IS_FLAGGED_INCOMPLETE true
#elif defined(NO_SETTLED_FLAG)
#define IS_FLAGGED_INCOMPLETE (HAS(up_to_date, self) && !HAS(complete, self))
#else
#define IS_FLAGGED_INCOMPLETE (CAN_PROPOSE(self) && !HAS(complete, self))
#endif

#define BYPASS_STEPS \
    :: d_step { \
        IS_LEADER(self) && !IS_BYPASSING && bypass_count < MAX_BYPASSES -> \
        printf("leader %d starts a bypass\n", self); \
        bypass_count++; \
        bypassing = bypassing | BIT(self); \
        update_journal(); \
        report_progress() \
    } \
    :: d_step { \
        CAN_PROPOSE(self) && HAS(complete & ~complete_reports[self], self) -> \
        proposal = MARK_INCOMPLETE; \
        proposed_replica = BIT(self) \
    } \
    :: d_step { IS_BYPASSING && !HAS(may_drop, self) && IS_FLAGGED_INCOMPLETE -> may_drop = may_drop | BIT(self) } \
    :: d_step { \
        HAS(may_drop, self) && DROPPABLE_RECORDS != 0 -> \
        printf("leader %d drops records %d\n", self, DROPPABLE_RECORDS); \
        disk_absent[self] = disk_absent[self] | DROPPABLE_RECORDS & disk[self]; \
        absent[self] = absent[self] | DROPPABLE_RECORDS \
    } \
    :: d_step { IS_BYPASSING && journaled[self] != log[self] -> update_journal() } \
    :: d_step { IS_BYPASSING -> end_bypass(); report_progress() }
#else
#define IS_BYPASSING false
#define BYPASS_CANDIDATES 0
#define JOURNALED_LOG log[self]
#define update_journal() skip
#define end_bypass() skip
#define BYPASS_STEPS
#endif

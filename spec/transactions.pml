/*
 * Kafka transactions. The classes of groups.transaction and replication.transaction follow it.
 * journal/decisions/transactions-design.md has the design and its rules.
 *
 * One transactional ID. A sent message stays deliverable forever, which covers loss, duplication and reordering.
 * Coordinator entries are validated when applied, so a coordinator failover appears as lost writes, stale grants
 * and repeated decisions. A partition election truncates any uncommitted suffix.
 * A grant lets a partition append before its registration commits. Only release 0.4.0 has them, so every check but
 * FENCING covers an upgrade too.
 */
#ifndef PARTITION_COUNT
#define PARTITION_COUNT 2
#endif
#ifndef TRANSACTION_COUNT
#define TRANSACTION_COUNT 2
#endif
#ifndef VERSIONS
#define VERSIONS 3 /* Bit 0 allows V1 producers, and bit 1 allows V2 producers. */
#endif
#ifndef MAX_NUMBER
#define MAX_NUMBER (TRANSACTION_COUNT + 2)
#endif
#define NUMBER_CAPACITY (MAX_NUMBER + 4)
#define MAX_LENGTH (2 * TRANSACTION_COUNT)
#define LOG_CAPACITY (MAX_LENGTH + NUMBER_CAPACITY)
#define DATA 1
#define COMMIT 2
#define ABORT 3
#define ACTIVE 1
#define ENDING 2
#define ENDED 3
#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) & BIT(index)) != 0)
#define KIND(entry) ((entry) & 3)
#define EPOCH(entry) (((entry) >> 2) & 15)
#define VALUE(entry) ((entry) >> 6)

typedef Log { short entries[LOG_CAPACITY]; byte length; byte high_watermark; bool has_orphan_reply };
typedef ClientTransaction {
  byte phase; byte epoch; bool is_v2; byte add_sent; byte add_acknowledged; byte sent; byte acknowledged;
  byte requested_outcome; byte connection_number
};
typedef StoredTransaction { byte epoch; byte next_epoch; byte outcome; byte granted; byte participants; byte delivered };
Log logs[PARTITION_COUNT];
ClientTransaction clients[TRANSACTION_COUNT];
StoredTransaction stored[NUMBER_CAPACITY];
byte number = 1, last_decision, started_count;
bool has_ended_in_epoch, is_initializing, is_finished;
hidden byte has_open_transaction, i, j, k, q, pass, row_epoch, last_number, is_open, present, committed_data, open_data, visible, aborted, found;
hidden short entry;
#ifdef FENCING
/* Checks that no batch is appended after the initialization that has fenced it. */
byte fencing_epoch;
#endif
#if defined(FENCING) && !defined(NO_GRANT_REGISTRATION)
#define APPENDING_PARTITIONS(n) stored[n].participants
#else
#define APPENDING_PARTITIONS(n) (stored[n].granted | stored[n].participants)
#endif
#ifdef OPERATOR_ABORT
/* One abort of the transaction that is open in partition 0, which follows its control batch last_number. */
typedef AbortRequest { bool is_sent; byte epoch; byte last_number; byte batches; byte named_number; byte confirmed_number };
AbortRequest abort_request;
#endif
#define current stored[number]

inline scan_log(p) {
  row_epoch = 0; last_number = 0; present = 0; committed_data = 0; open_data = 0; visible = 0; aborted = 0; i = 0;
  do
  :: i < logs[p].length ->
     entry = logs[p].entries[i]; row_epoch = EPOCH(entry);
     if
     :: KIND(entry) == DATA ->
        present = present | BIT(VALUE(entry)); open_data = open_data | BIT(VALUE(entry));
        committed_data = committed_data | (i < logs[p].high_watermark -> BIT(VALUE(entry)) : 0)
     :: else ->
        last_number = VALUE(entry);
        visible = visible | (i < logs[p].high_watermark && KIND(entry) == COMMIT -> open_data : 0);
        aborted = aborted | (i < logs[p].high_watermark && KIND(entry) == ABORT -> open_data : 0);
        open_data = 0
     fi; i++
  :: else -> break
  od;
  is_open = (open_data != 0)
}

inline append_entry(p, kind, entry_epoch, value) {
  logs[p].entries[logs[p].length] = kind | (entry_epoch << 2) | (value << 6); logs[p].length++;
#ifndef NO_REPLY_BINDING
  logs[p].has_orphan_reply = (kind == DATA && logs[p].has_orphan_reply)
#endif
}

inline decide_transaction(result, bumps_epoch) {
  current.outcome = result; current.next_epoch = current.epoch + bumps_epoch;
  stored[number + 1].epoch = current.next_epoch; last_decision = number; number++; has_ended_in_epoch = !bumps_epoch
}

inline deliver_decision(n, p, max_length) {
  scan_log(p); found = 0;
#ifndef NO_DECISION_ORDER
  for (j : 1 .. n - 1) { found = found || HAS(stored[j].participants & ~stored[j].delivered, p) }
#endif
  if
  :: found
#ifdef NO_DECISION_NUMBER
  :: !found && ((n <= last_number && !is_open) || stored[n].epoch < row_epoch) ->
#else
  :: !found && (n <= last_number || stored[n].epoch < row_epoch) ->
#endif
#ifdef NO_DELIVERY_COMMIT
     stored[n].delivered = stored[n].delivered | BIT(p)
#else
     stored[n].delivered = stored[n].delivered | (logs[p].high_watermark == logs[p].length -> BIT(p) : 0)
#endif
  :: else ->
     if
#ifdef NO_DECISION_WAIT
     :: logs[p].length < max_length ->
#else
     :: logs[p].length < max_length && !(is_open && row_epoch < stored[n].epoch) ->
#endif
        append_entry(p, stored[n].outcome, stored[n].next_epoch, n)
     :: else
     fi
  fi
}

inline query_open_transaction(p) {
  scan_log(p); found = 0;
  for (j : 1 .. number) {
    found = found || (stored[j].epoch == row_epoch && HAS(stored[j].participants & ~stored[j].delivered, p))
  }
  if
  :: is_open && !found ->
     if
#ifndef NO_LATE_REGISTRATION
     :: row_epoch == current.epoch && !has_ended_in_epoch -> current.participants = current.participants | BIT(p)
#endif
     :: else -> logs[p].has_orphan_reply = true
     fi
  :: else
  fi
}

inline abort_orphan(p) {
  scan_log(p);
  if
  :: is_open && logs[p].has_orphan_reply -> append_entry(p, ABORT, row_epoch, last_number)
  :: else
  fi
}

inline check_outcomes(is_final) {
  for (k : 0 .. TRANSACTION_COUNT - 1) {
    found = 0; j = 0;
    for (q : 0 .. PARTITION_COUNT - 1) {
      scan_log(q);
      assert(!is_final || !is_open);
      found = found | (HAS(visible, k) -> BIT(q) : 0);
      j = j | (HAS(aborted, k) -> BIT(q) : 0)
    }
    assert(found == 0 || clients[k].requested_outcome == COMMIT);
    assert(found == 0 || j == 0);
    assert(!is_final || found == 0 || found == clients[k].sent);
    assert(!(is_final && clients[k].phase == ENDED && clients[k].requested_outcome == COMMIT) || found == clients[k].sent)
  }
}

inline start_transaction(start_epoch, uses_v2) {
  clients[started_count].phase = ACTIVE; clients[started_count].epoch = start_epoch;
  clients[started_count].is_v2 = uses_v2; started_count++
}

#ifdef REUSES_SEQUENCES
/* A V1 client keeps its epoch after it has abandoned stored batches, and its next transaction repeats them. */
#define REPEATS_BATCH(t, p) (t > 0 && clients[t].epoch == clients[(t > 0 -> t - 1 : 0)].epoch && \
  HAS(clients[(t > 0 -> t - 1 : 0)].sent & ~clients[(t > 0 -> t - 1 : 0)].acknowledged, p))
#else
#define REPEATS_BATCH(t, p) false
#endif

inline append_batch(t, p) {
  scan_log(p); found = 0;
  for (j : 1 .. number) {
    found = found || (j > last_number && stored[j].epoch == clients[t].epoch && HAS(APPENDING_PARTITIONS(j), p))
  }
  found = found && !REPEATS_BATCH(t, p);
  if
#ifdef NO_BATCH_WAIT
  :: found && !HAS(present, t) && clients[t].epoch >= row_epoch ->
#else
  :: found && !HAS(present, t) && clients[t].epoch >= row_epoch && (!is_open || row_epoch == clients[t].epoch) ->
#endif
#ifdef FENCING
     assert(clients[t].epoch >= fencing_epoch);
#endif
     append_entry(p, DATA, clients[t].epoch, t)
  :: else
  fi
}

inline acknowledge_batch(t, p) {
  scan_log(p); found = 0;
  for (j : 1 .. number) {
    found = found || (j > last_number && stored[j].epoch == clients[t].epoch && HAS(stored[j].participants, p))
  }
#ifdef NO_REGISTRATION_WAIT
  found = 1;
#endif
  if
#ifdef NO_DUPLICATE_SCOPE
  :: found && REPEATS_BATCH(t, p) -> clients[t].acknowledged = clients[t].acknowledged | BIT(p)
#endif
  :: found && HAS(committed_data, t) -> clients[t].acknowledged = clients[t].acknowledged | BIT(p)
  :: else
  fi
}

inline end_transaction(t, delivers_response) {
  /* A live client can reconnect, so its connection can be newer than the start of the current transaction. */
  if
  :: delivers_response && current.participants != 0 -> clients[t].connection_number = number
  :: else
  fi;
  found = 0;
  if
  :: clients[t].epoch == current.epoch && (current.participants != 0 || (clients[t].is_v2 && clients[t].requested_outcome == ABORT)) ->
     if
#ifdef NO_CONNECTION_RULE
     :: number <= MAX_NUMBER ->
#else
     :: number <= MAX_NUMBER && (!has_ended_in_epoch || clients[t].connection_number == number) ->
#endif
        decide_transaction(clients[t].requested_outcome, clients[t].is_v2); found = 1
     :: else
     fi
  :: else ->
     found = (last_decision > 0 && stored[last_decision].epoch == clients[t].epoch && stored[last_decision].outcome == clients[t].requested_outcome)
  fi;
  clients[t].connection_number = (clients[t].connection_number == number -> number : 0);
  if
  :: found && delivers_response ->
     clients[t].phase = ENDED; found = clients[t].acknowledged;
#ifdef REUSES_SEQUENCES
     for (q : 0 .. PARTITION_COUNT - 1) { scan_log(q); found = found | (HAS(committed_data, t) -> BIT(q) : 0) }
#endif
     if
#ifdef NO_CLIENT_BUMP
     :: started_count == t + 1 && started_count < TRANSACTION_COUNT ->
#else
     :: started_count == t + 1 && started_count < TRANSACTION_COUNT && (clients[t].is_v2 || clients[t].sent == found) ->
#endif
        j = clients[t].epoch + clients[t].is_v2; found = clients[t].is_v2; start_transaction(j, found)
     :: else
     fi
  :: else
  fi
}

inline find_undelivered(mask) {
  found = 0;
  for (j : 1 .. number - 1) { found = found || ((stored[j].participants & ~stored[j].delivered & mask) != 0) }
}

inline acknowledge_addition(t, p) {
  find_undelivered(BIT(p));
#ifdef NO_ADDITION_WAIT
  found = 0;
#endif
  if
  :: !found -> clients[t].add_acknowledged = clients[t].add_acknowledged | BIT(p)
  :: else
  fi
}

inline complete_initialization(uses_v2) {
  find_undelivered(255);
  if
  :: !found -> is_initializing = false; j = current.epoch; start_transaction(j, uses_v2);
#ifdef FENCING
     fencing_epoch = j
#endif
  :: else
  fi
}

#ifdef OPERATOR_ABORT
inline send_abort() {
  scan_log(0);
  if
  :: is_open -> abort_request.is_sent = true; abort_request.epoch = row_epoch; abort_request.last_number = last_number; abort_request.batches = open_data
  :: else
  fi
}

inline name_ongoing_number() {
  find_undelivered(BIT(0));
#ifdef NO_ABORT_DELIVERY_CHECK
  found = 0;
#endif
  abort_request.named_number = (found -> abort_request.named_number : number)
}

inline confirm_abort() {
  scan_log(0);
#ifdef NO_ABORT_CONFIRMATION
  open_data = abort_request.batches;
#endif
  abort_request.confirmed_number = ((open_data & abort_request.batches) != 0 -> abort_request.named_number : abort_request.confirmed_number)
}

inline abort_named_transaction() {
  for (j : abort_request.last_number + 1 .. number - 1) {
    assert(stored[j].epoch != abort_request.epoch || !HAS(stored[j].participants, 0))
  }
  decide_transaction(ABORT, 1)
}
#define ABORT_APPLIES (abort_request.is_sent && abort_request.epoch == current.epoch && HAS(current.participants, 0))
#ifdef NO_ABORT_NUMBER
#define ABORTED_NUMBER_MATCHES (abort_request.confirmed_number != 0)
#else
#define ABORTED_NUMBER_MATCHES (abort_request.confirmed_number == number)
#endif
#endif

#ifdef NO_CANCELLATION
/* An EndTxn that has failed is still evaluated, and its connection has registered a participant of a later transaction. */
#define FAILED_END_STEPS(t) :: d_step { clients[t].phase == ENDED && current.participants != 0 -> clients[t].connection_number = number }
#else
#define FAILED_END_STEPS(t)
#endif

#define MAY_REGISTER(t, p) (HAS(clients[t].sent, p) && clients[t].is_v2 && clients[t].epoch == current.epoch && !has_ended_in_epoch)
#define BATCH_STEPS(t, p) \
  :: d_step { clients[t].phase == ACTIVE && !clients[t].is_v2 -> clients[t].add_sent = clients[t].add_sent | BIT(p) } \
  :: d_step { HAS(clients[t].add_sent, p) && clients[t].epoch == current.epoch -> current.participants = current.participants | BIT(p) } \
  :: d_step { clients[t].phase == ACTIVE && HAS(clients[t].add_sent & current.participants, p) && clients[t].epoch == current.epoch -> acknowledge_addition(t, p) } \
  :: d_step { clients[t].phase == ACTIVE && (clients[t].is_v2 || HAS(clients[t].add_acknowledged, p)) -> clients[t].sent = clients[t].sent | BIT(p) } \
  :: d_step { MAY_REGISTER(t, p) -> current.granted = current.granted | BIT(p) } \
  :: d_step { MAY_REGISTER(t, p) && HAS(current.granted, p) -> current.participants = current.participants | BIT(p) } \
  :: d_step { HAS(clients[t].sent, p) && logs[p].length < MAX_LENGTH -> append_batch(t, p) } \
  :: d_step { clients[t].phase == ACTIVE && HAS(clients[t].sent & ~clients[t].acknowledged, p) -> acknowledge_batch(t, p) }
#if PARTITION_COUNT == 1
#define FOR_PARTITIONS(STEPS, index) STEPS(index, 0)
#else
#define FOR_PARTITIONS(STEPS, index) STEPS(index, 0) STEPS(index, 1)
#endif
#define CLIENT_STEPS(t) FOR_PARTITIONS(BATCH_STEPS, t) FAILED_END_STEPS(t) \
  :: d_step { clients[t].phase == ACTIVE && (clients[t].sent | clients[t].add_sent) != 0 && clients[t].sent == clients[t].acknowledged && clients[t].add_sent == clients[t].add_acknowledged -> clients[t].phase = ENDING; clients[t].requested_outcome = COMMIT; clients[t].add_acknowledged = 0 } \
  :: d_step { clients[t].phase == ACTIVE && (clients[t].sent | clients[t].add_sent) != 0 -> clients[t].phase = ENDING; clients[t].requested_outcome = ABORT; clients[t].add_acknowledged = 0; clients[t].acknowledged = (clients[t].is_v2 -> 0 : clients[t].acknowledged) } \
  :: d_step { clients[t].phase == ENDING && has_ended_in_epoch && current.participants != 0 && clients[t].epoch == current.epoch -> clients[t].connection_number = number } \
  :: d_step { clients[t].phase >= ENDING -> end_transaction(t, false) } \
  :: d_step { clients[t].phase == ENDING -> end_transaction(t, true) }
#define DECISION_STEPS(n, p) \
  :: d_step { stored[n].outcome != 0 && HAS(stored[n].participants, p) -> deliver_decision(n, p, MAX_LENGTH) }
#define LOG_STEPS(unused, p) \
  :: d_step { logs[p].high_watermark < logs[p].length -> logs[p].high_watermark++; check_outcomes(false); skip } \
  :: d_step { logs[p].high_watermark < logs[p].length -> logs[p].length--; logs[p].entries[logs[p].length] = 0; logs[p].has_orphan_reply = false } \
  :: d_step { logs[p].length > 0 -> query_open_transaction(p) } \
  :: d_step { logs[p].has_orphan_reply && logs[p].length < MAX_LENGTH -> abort_orphan(p) }

active proctype Cluster() {
  if
  :: (VERSIONS & 1) -> d_step { start_transaction(0, false) }
  :: (VERSIONS & 2) -> d_step { start_transaction(0, true) }
  fi;
  do
  CLIENT_STEPS(0) CLIENT_STEPS(1)
#if TRANSACTION_COUNT > 2
  CLIENT_STEPS(2) FOR_PARTITIONS(DECISION_STEPS, 5)
#endif
  FOR_PARTITIONS(DECISION_STEPS, 1) FOR_PARTITIONS(DECISION_STEPS, 2)
  FOR_PARTITIONS(DECISION_STEPS, 3) FOR_PARTITIONS(DECISION_STEPS, 4)
  FOR_PARTITIONS(LOG_STEPS, 0)
#ifdef OPERATOR_ABORT
  :: d_step { !abort_request.is_sent && logs[0].length > 0 && logs[0].high_watermark == logs[0].length -> send_abort() }
  :: d_step { ABORT_APPLIES -> name_ongoing_number() }
  :: d_step { abort_request.named_number != 0 -> confirm_abort() }
  :: d_step { ABORT_APPLIES && ABORTED_NUMBER_MATCHES && number <= MAX_NUMBER -> abort_named_transaction() }
#endif
  :: d_step { current.participants != 0 && number <= MAX_NUMBER -> decide_transaction(ABORT, 1) }
  :: d_step { !is_initializing && started_count < TRANSACTION_COUNT && number < MAX_NUMBER ->
       if
       :: current.participants != 0 -> decide_transaction(ABORT, 1)
       :: else
       fi;
       stored[number + 1].epoch = current.epoch + 1; number++; has_ended_in_epoch = false; is_initializing = true }
  :: d_step { (VERSIONS & 1) && is_initializing && started_count < TRANSACTION_COUNT -> complete_initialization(false) }
  :: d_step { (VERSIONS & 2) && is_initializing && started_count < TRANSACTION_COUNT -> complete_initialization(true) }
  :: d_step { /* Faults and clients stop. The brokers alone must close every transaction. */
       /* Ordered delivery needs two passes for each decision. */
       for (pass : 1 .. 2 * NUMBER_CAPACITY) {
         has_open_transaction = 0;
         if
         :: current.participants != 0 -> decide_transaction(ABORT, 1)
         :: else
         fi;
         for (q : 0 .. PARTITION_COUNT - 1) {
           for (k : 1 .. number - 1) {
             if
             :: HAS(stored[k].participants & ~stored[k].delivered, q) -> deliver_decision(k, q, LOG_CAPACITY)
             :: else
             fi
           }
#ifndef NO_QUERY
           query_open_transaction(q); abort_orphan(q);
#endif
           logs[q].high_watermark = logs[q].length; scan_log(q); has_open_transaction = has_open_transaction || is_open
         }
         find_undelivered(255);
         if
         :: !found && !has_open_transaction -> break
         :: else
         fi
       }
       check_outcomes(true); find_undelivered(255); assert(!found);
       c_code { memset(now.logs, 0, sizeof now.logs); memset(now.clients, 0, sizeof now.clients); memset(now.stored, 0, sizeof now.stored); };
       number = 0; last_decision = 0 }; break
  od
}

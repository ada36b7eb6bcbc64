/*
 * The time by which data expires (ClusterTimeControl, ClusterTime, CommitTimes, OffsetManager).
 *
 * One write gets its time from any reading that a broker can hold, and is judged by any other. Deposed controllers keep
 * responding, readings are delayed without bound, and an accepted loss restores any earlier state of either history.
 */

#ifndef MAX_TICKS
#define MAX_TICKS 4
#endif
#ifndef MAX_TERMS
#define MAX_TERMS 3
#endif

/* A controller's time is start + (now - start_tick). */
typedef Term { byte timeline; byte start; byte start_tick }
typedef Stored { byte timeline; byte time }
typedef Reading { bool valid; byte timeline; byte committed; byte upper_bound; byte request_tick }

byte now, term_count = 1, last_timeline;
Term term[MAX_TERMS];
byte committed[MAX_TERMS]; /* What each controller knows to be committed. */
Stored stored, backup;
Reading writer, judge;

bool written, stamped;
byte write_tick, write_timeline;
short write_time;

#define TIME(index) (term[index].start + now - term[index].start_tick)
#define LAST (term_count - 1)

inline start_term() {
    term[term_count].timeline = stored.timeline;
#ifdef NO_STORED_START
    term[term_count].start = now + 1; /* A wall clock that is ahead. */
#else
    term[term_count].start = stored.time;
#endif
    term[term_count].start_tick = now;
    committed[term_count] = term[term_count].start;
    stored.time = term[term_count].start;
    term_count++
}

inline receive_reading(reading, index) {
    reading.valid = true;
    reading.timeline = term[index].timeline;
    reading.upper_bound = TIME(index);
#ifdef NO_COMMITTED_TIME
    reading.committed = TIME(index);
#else
    reading.committed = committed[index];
#endif
    reading.request_tick = now
}

active proctype cluster() {
    byte index, swapped;
end:
    do
    :: atomic { now < MAX_TICKS -> now++ }
    :: atomic { stored.time = TIME(LAST); committed[LAST] = stored.time }
    :: atomic { term_count < MAX_TERMS -> start_term() }
    :: atomic { backup.timeline = stored.timeline; backup.time = stored.time }
    /* An accepted loss. The replaced log remains as the backup. */
    :: atomic {
        term_count < MAX_TERMS ->
        swapped = stored.time; stored.time = backup.time; backup.time = swapped; swapped = 0;
        backup.timeline = stored.timeline;
#ifndef NO_NEW_TIMELINE
        last_timeline++;
        stored.timeline = last_timeline;
#endif
        start_term()
    }
    :: atomic {
        select(index : 0 .. LAST);
        if
        :: !stamped -> receive_reading(writer, index); writer.committed = 0
        :: receive_reading(judge, index); judge.upper_bound = 0; judge.request_tick = 0
        fi;
        index = 0
    }
    :: atomic { !written -> written = true; write_tick = now }
    /* Offsets extrapolate an earlier reading, and segments subtract their local age from a later one. */
    :: atomic {
        written && !stamped && writer.valid ->
        stamped = true;
        write_timeline = writer.timeline;
        write_time = writer.upper_bound + write_tick - writer.request_tick
    }
    :: atomic {
        stamped && judge.valid && judge.timeline == write_timeline ->
        assert(judge.committed - write_time <= now - write_tick)
    }
    od
}

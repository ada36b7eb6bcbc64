/*
 * Online changes of the controllers' voter set. journal/decisions/voter-changes.md has the design and its rules.
 *
 * A change is four entries: the intent, the joint and final configurations of Ratis, and the completion. Every entry
 * also stands for a decision. Any controller may lag forever, and a removed one keeps running. The brokers are one value, the last entry
 * that half of them have stored; quorum.pml checks that a gate learns it. A restart with an intact disk only adds
 * bounds, so it is omitted. Terms are unique, and the invariants look one election beyond MAX_TERM.
 *
 * Safety is checked for every order of replication. FAILOVER instead checks ReplicationOrder, without other faults.
 */

#ifndef VOTER_SETS
#define VOTER_SETS 7,15 /* Bit masks of the successive sets. The configuration files keep the first one. */
#endif
#ifndef CHANGE_COUNT
#define CHANGE_COUNT 1
#endif
#ifndef MAX_TERM
#define MAX_TERM 1
#endif
#ifndef MAX_DECISIONS
#define MAX_DECISIONS 0 /* Entries that change no set. */
#endif
#ifndef MAX_CANCELLATIONS
#define MAX_CANCELLATIONS 0
#endif
#ifdef FAILOVER
#define MAX_WIPES 0
#endif
#ifndef MAX_WIPES
#define MAX_WIPES 1 /* The alternative to one old disk. Wiping a removed controller does not count. */
#endif
#ifndef NODE_COUNT
#define NODE_COUNT 5
#endif
#if NODE_COUNT == 5 /* Spin needs a literal for an array's size. */
#define FULL_SET 31
#elif NODE_COUNT == 6
#define FULL_SET 63
#endif
#define UNKNOWN_NODE NODE_COUNT
#define FIRST_LEADER 2
#define MAX_LENGTH (4 * CHANGE_COUNT + MAX_DECISIONS + 2 * MAX_CANCELLATIONS)
#if MAX_LENGTH > 31 || MAX_TERM > 7
#error "A position has 5 bits for MAX_LENGTH, and an entry has 3 bits for MAX_TERM"
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define HAS(set, id) (((set) >> (id)) & 1)
#define SIZE(set) member_counts[set]
#define HAS_MAJORITY(nodes, set) (2 * SIZE((nodes) & (set)) > SIZE(set))

/* A position identifies a log: the first LENGTH entries of that term's leader. 0 is an empty disk. */
#define POSITION(term, length) ((term) << 5 | (length))
#define TERM(position) ((position) >> 5)
#define LENGTH(position) ((position) & 31)
#define ENTRY(term, version) entries[(term) * (MAX_LENGTH + 1) + (version)]
#define LAST_ENTRY(position) ENTRY(TERM(position), LENGTH(position))
#define CONTAINS(position, other) \
    (LENGTH(position) >= LENGTH(other) && ENTRY(TERM(position), LENGTH(other)) == LAST_ENTRY(other))

/* An entry has its term, the number of completed changes, and the phase of the next change. */
#define STABLE 0
#define INTENT 1
#define JOINT 2
#define FINAL 3
#define CHANGE(entry) (((entry) >> 2) & 7)
#define PHASE(entry) ((entry) & 3)
#define CURRENT_SET(entry) voter_sets[CHANGE(entry)]
#define TARGET_SET(entry) voter_sets[CHANGE(entry) + 1]
#define OLDEST_SET(entry) voter_sets[CHANGE(entry) + (PHASE(entry) == FINAL)] /* Of Ratis's configuration. */
#define NEWEST_SET(entry) voter_sets[CHANGE(entry) + (PHASE(entry) >= JOINT)]
#define IS_QUORUM(nodes, entry) (HAS_MAJORITY(nodes, OLDEST_SET(entry)) && HAS_MAJORITY(nodes, NEWEST_SET(entry)))

/* The entry whose configuration the node's Ratis server uses. */
#ifdef NO_SNAPSHOT_VOTERS
byte snapshot_receivers;
#define CONFIGURATION(id) (HAS(snapshot_receivers, id) -> 0 : LAST_ENTRY(positions[id]))
#else
#define CONFIGURATION(id) LAST_ENTRY(positions[id])
#endif

/* Every majority of `set` has two of `nodes`. */
#ifdef NO_WITNESS_SET
#define IS_REDUNDANT(nodes, set) (SIZE(nodes) >= (SIZE(voter_sets[0]) + 3) / 2)
#else
#define IS_REDUNDANT(nodes, set) (SIZE((nodes) & (set)) >= (SIZE(set) + 3) / 2)
#endif

#ifdef NO_PEER_MAJORITY
#define HAS_ENOUGH_PEERS(peers, set) (2 * SIZE((peers) & (set)) >= SIZE(set))
#else
#define HAS_ENOUGH_PEERS(peers, set) HAS_MAJORITY(peers, set)
#endif

#define IS_LEADING(term) (leaders[term] != UNKNOWN_NODE && node_terms[leaders[term]] == (term))
#define LEADER_ENTRY(term) ENTRY(term, lengths[term])
#define IS_REMOVED(id) HAS(removed_nodes[CHANGE(LAST_ENTRY(effective))], id)

byte voter_sets[CHANGE_COUNT + 1] = { VOTER_SETS };
byte entries[(MAX_TERM + 1) * (MAX_LENGTH + 1)];
byte leaders[MAX_TERM + 1], start_lengths[MAX_TERM + 1], lengths[MAX_TERM + 1];
byte commit_counts[MAX_TERM + 1]; /* The committed length plus 1, or 0 until the start of the term is committed. */
byte last_term = 1;
byte positions[NODE_COUNT], node_terms[NODE_COUNT];
byte bounds[NODE_COUNT];          /* VoteFilter's minimum position. */
byte running, intact = FULL_SET;  /* A node runs once its gate has opened. */
byte stored_by_brokers = POSITION(1, 0), effective = POSITION(1, 0);
byte decision_count, cancellation_count, wipe_count;

hidden byte member_counts[FULL_SET + 1];
hidden byte all_nodes, removed_nodes[CHANGE_COUNT + 1]; /* Indexed like voter_sets. */
hidden byte id, candidate, version, other_term, entry, holders, voters, subset, longest, set, followers;
hidden byte has_all_responses, needs_brokers, is_allowed, has_winner, limit, joint, lowest, highest;

inline find_holders(term, length) {
    holders = 0;
    for (id : 0 .. NODE_COUNT - 1) {
        holders = holders | (HAS(running, id) && node_terms[id] == term && positions[id] >= POSITION(term, length)) << id
    }
}

inline raise_effective(position) {
    assert(CONTAINS(position, effective) || CONTAINS(effective, position));
    effective = (LENGTH(position) > LENGTH(effective) -> position : effective)
}

/* Ratis's commit rule, and RedundantIndex. */
inline advance_commit(term) {
    entry = LEADER_ENTRY(term);
    for (version : start_lengths[term] .. lengths[term]) {
        find_holders(term, version);
        if
        :: IS_QUORUM(holders, entry) ->
            commit_counts[term] = MAX(commit_counts[term], version + 1);
            if
            :: IS_REDUNDANT(holders, OLDEST_SET(entry)) && IS_REDUNDANT(holders, NEWEST_SET(entry)) ->
                raise_effective(POSITION(term, version))
            :: else
            fi
        :: else
        fi
    }
}

inline append_entry(term, change, phase) {
    entry = term << 5 | (change) << 2 | (phase);
    lengths[term]++;
    ENTRY(term, lengths[term]) = entry;
    positions[leaders[term]] = POSITION(term, lengths[term])
}

/* Sets `version` to the first of the leader's last entries that have the same change and phase. */
inline find_phase_start(term) {
    version = lengths[term];
    do
    :: version > 0 && (ENTRY(term, version - 1) & 31) == (LEADER_ENTRY(term) & 31) -> version--
    :: else -> break
    od
}

inline advance_change(term) {
    find_phase_start(term);
    find_holders(term, version);
    entry = LEADER_ENTRY(term);
    if
    :: commit_counts[term] <= version
    :: commit_counts[term] > version && PHASE(entry) == JOINT -> append_entry(term, CHANGE(entry), FINAL)
    :: commit_counts[term] > version && PHASE(entry) == FINAL -> append_entry(term, CHANGE(entry) + 1, STABLE)
    :: commit_counts[term] > version && PHASE(entry) == INTENT ->
        is_allowed = true;
#ifdef NO_INTENT_TERM
        for (id : 0 .. NODE_COUNT - 1) {
            holders = holders | CONTAINS(positions[id], POSITION(term, version)) << id
        }
#endif
#ifndef NO_INTENT_ON_VOTERS
        is_allowed = is_allowed && (CURRENT_SET(entry) & TARGET_SET(entry) & ~holders) == 0;
#endif
#ifndef NO_INTENT_ON_BROKERS
        is_allowed = is_allowed && CONTAINS(stored_by_brokers, POSITION(term, version));
#endif
        if
        :: is_allowed -> append_entry(term, CHANGE(entry), JOINT)
        :: else
        fi
    :: else ->
        if
        :: CHANGE(entry) < CHANGE_COUNT -> append_entry(term, CHANGE(entry), INTENT)
        :: else
        fi
    fi
}

/* Sets `limit` to the length that `follower` may get. FAILOVER has ReplicationOrder, while no follower fails. */
inline find_send_limit(term, follower) {
    entry = LEADER_ENTRY(term);
    is_allowed = HAS(OLDEST_SET(entry) | NEWEST_SET(entry) | (PHASE(entry) == INTENT -> TARGET_SET(entry) : 0), follower);
    limit = lengths[term];
#if defined(FAILOVER) && !defined(NO_SEND_LIMIT)
    joint = 0;
    for (version : 1 .. lengths[term]) {
        joint = (PHASE(ENTRY(term, version)) == JOINT && PHASE(ENTRY(term, version - 1)) != JOINT -> version : joint)
    }
    if
    :: joint > 0 ->
        entry = ENTRY(term, joint);
        lowest = MAX_LENGTH;
        highest = 0;
        followers = 0; /* A joining voter that lacks the joint entry. */
        for (id : 0 .. NODE_COUNT - 1) {
            if
            :: id != leaders[term] && HAS(CURRENT_SET(entry) & TARGET_SET(entry), id) ->
                lowest = MIN(lowest, LENGTH(positions[id]));
                highest = MAX(highest, LENGTH(positions[id]))
            :: HAS(TARGET_SET(entry) & ~CURRENT_SET(entry), id) -> followers = LENGTH(positions[id]) < joint
            :: else
            fi
        }
        if
        :: HAS(TARGET_SET(entry) & ~CURRENT_SET(entry), follower) -> limit = (lowest >= joint -> limit : MAX(joint, highest))
        :: HAS(CURRENT_SET(entry) & ~TARGET_SET(entry), follower) -> limit = joint - 1
        :: else -> limit = (highest < joint && followers -> joint - 1 : limit)
        fi
    :: else
    fi
#endif
}

inline replicate_log(term, follower) {
    find_send_limit(term, follower);
    if
    :: is_allowed ->
#ifdef NO_SNAPSHOT_VOTERS
        snapshot_receivers = snapshot_receivers | (LENGTH(positions[follower]) + 2 < lengths[term]) << follower;
#endif
        node_terms[follower] = term;
        positions[follower] = POSITION(term, limit);
        if
        :: positions[follower] >= bounds[follower] -> bounds[follower] = 0; intact = intact | 1 << follower
        :: else
        fi;
        advance_commit(term)
    :: else
    fi
}

/* Sets `voters` to the nodes that would vote for `node`, or to 0 if it cannot be a candidate. */
inline find_voters(node) {
    voters = 0;
    for (id : 0 .. NODE_COUNT - 1) {
        voters = voters | (HAS(running, id) && positions[node] >= MAX(positions[id], bounds[id])) << id
    }
    voters = (HAS(voters & NEWEST_SET(CONFIGURATION(node)), node) -> voters : 0)
}

inline elect_leader(node, electors) {
    last_term++;
    leaders[last_term] = node;
    start_lengths[last_term] = LENGTH(positions[node]);
    lengths[last_term] = LENGTH(positions[node]);
    for (version : 0 .. LENGTH(positions[node])) {
        ENTRY(last_term, version) = ENTRY(TERM(positions[node]), version)
    }
    positions[node] = POSITION(last_term, lengths[last_term]);
    if
    :: PHASE(LEADER_ENTRY(last_term)) == JOINT -> /* Ratis's first entry of a term drops the old set. */
        append_entry(last_term, CHANGE(LEADER_ENTRY(last_term)), FINAL);
        start_lengths[last_term]++
    :: else
    fi;
    for (id : 0 .. NODE_COUNT - 1) {
        node_terms[id] = (HAS(electors, id) -> last_term : node_terms[id])
    }
}

inline replace_disk(node, position) {
    positions[node] = position;
    node_terms[node] = TERM(position);
    bounds[node] = 0;
    running = running & ~(1 << node);
    intact = intact & ~(1 << node) | (position != 0) << node;
    for (other_term : 1 .. MAX_TERM) {
        leaders[other_term] = (leaders[other_term] == node -> UNKNOWN_NODE : leaders[other_term])
    }
}

/* The rows of StartupGate, for `set`. */
inline evaluate_set(node, responders) {
    has_all_responses = (set & ~responders) == 0;
    if
    :: has_all_responses && HAS_MAJORITY(intact, set) || HAS_ENOUGH_PEERS(responders & intact & ~(1 << node), set)
    :: else ->
        needs_brokers = true;
        is_allowed = is_allowed && (HAS_MAJORITY(responders & intact, set) || has_all_responses && (set & intact) != 0)
    fi
}

inline evaluate_gate(node, responders) {
    longest = 0;
    for (id : 0 .. NODE_COUNT - 1) {
        longest = (HAS(responders, id) -> MAX(longest, positions[id]) : longest)
    }
#if defined(NO_LOGGED_VOTERS)
    entry = 0;
#elif defined(NO_PEER_VOTERS)
    entry = LAST_ENTRY(positions[node]);
#else
    entry = LAST_ENTRY(longest);
#endif
    is_allowed = longest != 0;
    needs_brokers = false;
#ifndef NO_CURRENT_SET
    set = CURRENT_SET(entry);
    evaluate_set(node, responders);
#endif
#ifdef NO_TARGET_SET
    set = NEWEST_SET(entry);
#else
    set = (PHASE(entry) == STABLE -> CURRENT_SET(entry) : TARGET_SET(entry));
#endif
    evaluate_set(node, responders);
    if
    :: is_allowed && (!needs_brokers || CONTAINS(longest, stored_by_brokers)) ->
        running = running | 1 << node;
        for (id : 0 .. NODE_COUNT - 1) {
            node_terms[node] = (HAS(responders, id) -> MAX(node_terms[node], node_terms[id]) : node_terms[node])
        }
        node_terms[node] = (needs_brokers -> last_term + 1 : node_terms[node]); /* TERM_MARGIN */
        bounds[node] = (positions[node] < longest -> longest : 0)
    :: else
    fi
}

inline find_followers(term) {
    followers = 0;
    for (id : 0 .. NODE_COUNT - 1) {
        followers = followers | (HAS(running, id) && node_terms[id] <= term) << id
    }
}

inline check_safety() {
    for (candidate : 0 .. NODE_COUNT - 1) {
        find_voters(candidate);
        entry = CONFIGURATION(candidate);
        if
        :: IS_QUORUM(voters, entry) ->
            assert(CONTAINS(positions[candidate], effective));
            /* No election leaves the leader a quorum. */
            if
            :: IS_LEADING(last_term) && (entry & 31) != (LEADER_ENTRY(last_term) & 31) ->
                find_followers(last_term);
                for (subset : 0 .. FULL_SET) {
                    assert((subset & ~voters) != 0 || !HAS(subset, candidate) || HAS(subset, leaders[last_term])
                        || !IS_QUORUM(subset, entry) || !IS_QUORUM(followers & ~subset, LEADER_ENTRY(last_term)))
                }
            :: else
            fi
        :: else
        fi
    }
    /* No deposed leader regains a quorum. */
    for (other_term : 1 .. last_term - 1) {
        find_followers(other_term);
        assert(!IS_LEADING(other_term) || !IS_QUORUM(followers, LEADER_ENTRY(other_term)))
    }
}

/* The leader's crash alone leaves an electable voter. A voter and its candidate must both be in the voter's newest set. */
inline check_failover() {
    has_winner = false;
    for (candidate : 0 .. NODE_COUNT - 1) {
        find_voters(candidate);
        for (id : 0 .. NODE_COUNT - 1) {
            voters = voters & ~((id == FIRST_LEADER || !HAS(NEWEST_SET(CONFIGURATION(id)), candidate)
                || !HAS(NEWEST_SET(CONFIGURATION(id)), id)) << id)
        }
        has_winner = has_winner || HAS(voters, candidate) && IS_QUORUM(voters, CONFIGURATION(candidate))
    }
#ifndef STALE_LEAVING_VOTER /* A known limit: the leaving voter has missed the previous addition. */
    entry = LEADER_ENTRY(1);
    for (id : 0 .. NODE_COUNT - 1) {
        has_winner = has_winner || (PHASE(entry) >= JOINT && HAS(CURRENT_SET(entry) & ~TARGET_SET(entry), id)
            && (TARGET_SET(entry) & ~NEWEST_SET(CONFIGURATION(id))) != 0)
    }
#endif
    assert(has_winner)
}

active proctype Cluster() {
    byte term, node, choice;
    d_step {
        for (subset : 1 .. FULL_SET) {
            member_counts[subset] = member_counts[subset >> 1] + (subset & 1)
        }
        for (version : 0 .. CHANGE_COUNT) {
            all_nodes = all_nodes | voter_sets[version];
            removed_nodes[version] = all_nodes & ~voter_sets[version]
        }
        for (id : 0 .. NODE_COUNT - 1) {
            positions[id] = HAS(voter_sets[0], id) * POSITION(1, 0);
            node_terms[id] = HAS(voter_sets[0], id)
        }
        running = all_nodes;
        ENTRY(1, 0) = 1 << 5;
        leaders[1] = FIRST_LEADER;
        commit_counts[1] = 1
    }
end:
    do
    :: atomic {
        if
        :: d_step { check_safety(); skip }
#ifdef FAILOVER
        :: d_step { last_term == 1 && intact == FULL_SET && running == all_nodes -> check_failover(); skip }
#endif
        :: select(node : 0 .. NODE_COUNT - 1);
            if
            :: HAS(all_nodes & ~running, node) ->
                select(choice : 0 .. FULL_SET);
                if
                :: d_step { HAS(choice, node) && (choice & ~all_nodes) == 0 -> evaluate_gate(node, choice); skip }
                :: else
                fi
            :: d_step { positions[node] != 0 && IS_REMOVED(node) -> replace_disk(node, 0); skip }
            :: d_step { positions[node] != 0 && wipe_count < MAX_WIPES -> wipe_count++; replace_disk(node, 0); skip }
#ifdef NO_RETIRED_IDS
            /* The removed process responds in place of the new voter that has its ID. */
            :: d_step { HAS(removed_nodes[1], node) && CHANGE(LAST_ENTRY(positions[node])) == CHANGE_COUNT ->
                replace_disk(node, POSITION(1, 0)); skip }
#endif
            :: positions[node] != 0 && wipe_count == 0 && MAX_WIPES > 0 -> /* An old disk has any earlier log. */
                select(term : 1 .. last_term);
                select(choice : start_lengths[term] .. lengths[term]);
                if
                :: d_step { POSITION(term, choice) <= positions[node] ->
                    wipe_count = MAX_WIPES; replace_disk(node, POSITION(term, choice)); skip }
                :: else
                fi
            :: last_term < MAX_TERM && HAS(running, node) ->
                select(choice : 0 .. FULL_SET);
                if
                :: d_step { HAS(choice, node) && IS_QUORUM(choice, CONFIGURATION(node)) ->
                    find_voters(node);
                    if
                    :: (choice & ~voters) == 0 -> elect_leader(node, choice)
                    :: else
                    fi }
                :: else
                fi
            :: else
            fi
        :: select(term : 1 .. last_term);
            if
            :: IS_LEADING(term) ->
                if
                :: d_step { advance_change(term); skip }
                :: d_step { /* The witnesses arrive while a quorum has the entry. */
                    commit_counts[term] > 0 ->
                    version = commit_counts[term] - 1;
                    find_holders(term, version);
                    if
                    :: IS_QUORUM(holders, LEADER_ENTRY(term)) ->
                        stored_by_brokers = POSITION(term, version);
                        raise_effective(stored_by_brokers)
                    :: else
                    fi }
                :: select(node : 0 .. NODE_COUNT - 1);
                    if
                    :: d_step { node != leaders[term] && HAS(running, node) && node_terms[node] <= term ->
                        replicate_log(term, node); skip }
                    :: else
                    fi
                :: d_step { decision_count < MAX_DECISIONS ->
                    decision_count++;
                    entry = LEADER_ENTRY(term);
                    append_entry(term, CHANGE(entry), PHASE(entry)) }
                :: d_step { cancellation_count < MAX_CANCELLATIONS && PHASE(LEADER_ENTRY(term)) == INTENT ->
                    cancellation_count++;
                    append_entry(term, CHANGE(LEADER_ENTRY(term)), STABLE) }
                fi
            :: else
            fi
        fi;
        d_step { term = 0; node = 0; choice = 0 }
    }
    od
}

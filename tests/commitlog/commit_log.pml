/* The commit log's protocol: claims, commits, takeovers, readers, and replicas that lose objects.
 *
 * A set of objects is a bit mask, in the order of their names: for each epoch its claim, then its entries.
 * A set of replicas is a bit mask too. Epoch 0 starts as the leader, with one committed entry.
 *
 * The model allows more than the code does. An object that was sent may reach any replica at any time, which
 * covers late requests and repair. A leader confirms replicas at the earliest permitted moment. A failed
 * attempt is a listing that comes late or never.
 *
 * Run: spin -DFAULTS=2 -a commit_log.pml && gcc -O2 -DSAFETY -DNOREDUCE -DCOLLAPSE -o pan pan.c && ./pan -E -m100000
 */

#ifndef REPLICAS
#define REPLICAS 3
#endif
#ifndef EPOCHS
#define EPOCHS 2
#endif
#ifndef FAULTS
#define FAULTS 1 /* Events in which a replica restarts, or loses objects, or both. */
#endif
#ifndef READERS
#define READERS 0
#endif
#ifndef DAMAGE
#define DAMAGE 0 /* Whether listed objects can be unreadable, as after a disk fault under a running replica. */
#endif
#ifndef DELETION
#define DELETION 0 /* Whether entries below a committed one are packed and deleted. It needs ENTRIES=2. */
#endif
#ifndef PARTIAL_PACKS
#define PARTIAL_PACKS 0 /* Whether all replicas can lose the last entries once, if a partial pack has the committed ones. */
#endif
#ifndef FAULTY_REPLICAS
#define FAULTY_REPLICAS REPLICAS
#endif
#ifndef ENTRIES
#define ENTRIES 1 /* For each epoch after the first, which has 2. */
#endif

/* Each mutation removes one rule, and must violate an assertion. */
#define NO_FENCE 1
#define NO_RESTART_RULE 2
#define NO_MEMORY_CHECK 3
#define CLAIM_LISTED_ONCE 4
#define ALL_LISTED_ONCE 5
#define EARLY_CONFIRMATION 6
#define UNREADABLE_TAIL_SKIPPED 7
#define NO_LISTING_AFTER_READS 8
#define READER_IGNORES_CLAIMS 9
#define CONFIRMATION_WITHOUT_ENTRY 10
#define CLAIM_ON_UNCONFIRMED_MAJORITY 11
#define SKIP_WITHOUT_CLAIM_ON_ALL 12
#define HIGHEST_ENTRY_UNLISTED 13
#define PARTIAL_PACK_IGNORED 14
#ifndef MUTATION
#define MUTATION 0
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ALL (BIT(REPLICAS) - 1)
#define MAJORITY (REPLICAS / 2 + 1)
#define IS_CONFIRMED_QUORUM(set, confirmed) \
    (COUNT(set) >= MAJORITY && COUNT((set) & (confirmed)) + MAJORITY > REPLICAS)

#define OBJECTS (3 * EPOCHS)
#define EPOCH(object) ((object) / 3)
#define IS_CLAIM(object) ((object) % 3 == 0)
#define ALL_CLAIMS (BIT(3) | BIT(6))
#define HAS_HIGHER_EPOCH(set, epoch) (((set) >> (3 * (epoch) + 3)) != 0)
#define CHAIN(entry) (ancestors[EPOCH(entry)] | ((BIT((entry) + 1) - 1) & (6 << 3 * EPOCH(entry))))
#define HIGHEST_ENTRY(s) (HAS(s, 8) -> 8 : (HAS(s, 7) -> 7 : (HAS(s, 5) -> 5 : (HAS(s, 4) -> 4 : (HAS(s, 2) -> 2 : HAS(s, 1))))))
#define COPY(r, object) ((HAS(intact[r], object) << r) & ALL)
#define COPIES(object) (COPY(0, object) | COPY(1, object) | COPY(2, object) | COPY(3, object) | COPY(4, object))
#define CONTINUES(epoch, entry) (epoch <= EPOCH(entry) || !HAS(sent, 3 * epoch + 1) || (CHAIN(entry) & ~ancestors[epoch]) == 0)

short listed[5] = BIT(1);
short intact[5] = BIT(1);
byte confirmed = ALL;
short confirming[5]; /* The entries of which an unconfirmed replica needs one, to be confirmed. */
bool is_pruned;
short candidates;
byte delivered;
short sent = BIT(1);
short ancestors[3];
byte packed; /* The last entry of the partial pack. Every listing of packs has it. */
/* For each process, the replicas that have not restarted since it listed them, and since its round began. */
byte same_boot[4];
byte older_boot[4];

/* Only the assertions and the assumption read these. */
short committed = BIT(1);
short protected = BIT(1); /* Seen on a majority. The assumption is that one intact copy of each remains. */

short once_extinct; /* Had no intact copy at some time. */

inline record_commit(entry) {
    committed = committed | BIT(entry);
    /* Agreement: the committed entries form one chain, and each higher epoch continues it. */
    assert(CONTINUES(1, entry) && CONTINUES(2, entry))
}

inline confirm_replica(r) {
    confirmed = confirmed | (((listed[r] & confirming[r]) != 0) << r);
    confirming[r] = (HAS(confirmed, r) -> 0 : confirming[r])
}

inline choose_replica(set) {
    if
    :: HAS(set, 0) -> replica = 0
    :: HAS(set, 1) -> replica = 1
    :: HAS(set, 2) -> replica = 2
    :: HAS(set, 3) -> replica = 3
    :: HAS(set, 4) -> replica = 4
    fi
}

inline choose_object(result, set) {
    if
    :: HAS(set, 1) -> result = 1
    :: HAS(set, 2) -> result = 2
    :: HAS(set, 3) -> result = 3
    :: HAS(set, 4) -> result = 4
    :: HAS(set, 5) -> result = 5
    :: HAS(set, 6) -> result = 6
    :: HAS(set, 7) -> result = 7
    :: HAS(set, 8) -> result = 8
    fi
}

inline store_object(r, object) {
    listed[r] = listed[r] | BIT(object);
    intact[r] = intact[r] | BIT(object);
    confirm_replica(r)
}

/* Objects arrive just before a listing, which no process can tell from an earlier arrival. Only the highest
 * entry and claim are observable, and lower ones can still arrive once those are lost. */
#define OBSERVABLE ((sent & ~(BIT(HIGHEST_ENTRY(intact[replica]) + 1) - 1)) | (sent & confirming[replica]))
inline deliver_one_of(set) {
    candidates = OBSERVABLE & ~intact[replica] & (set);
    if
    :: skip
    :: choose_object(delivered, candidates); store_object(replica, delivered)
    fi;
    delivered = 0; candidates = 0
}

/* GarbageCollector._collect_entries and _LogTail.remove_names. Only the deletion of a replica's highest entry
 * is observable. */
inline delete_entries() {
    if
    :: skip
    :: DELETION && HAS(committed, 5) && HIGHEST_ENTRY(intact[replica]) < 5 && (intact[replica] & ~ALL_CLAIMS) != 0 ->
        protected = protected & (ALL_CLAIMS | ~(BIT(5) - 1));
        intact[replica] = intact[replica] & ALL_CLAIMS;
        listed[replica] = listed[replica] &
            (ALL_CLAIMS | (MUTATION == HIGHEST_ENTRY_UNLISTED -> 0 : BIT(HIGHEST_ENTRY(listed[replica]))))
    fi
}

inline choose_listed_replica(set) {
    choose_replica(set);
    deliver_one_of(ALL_CLAIMS);
#if DELETION
    delete_entries();
#endif
    deliver_one_of(~ALL_CLAIMS)
}

/* A process that fails is like one that never takes its next step, which the search covers anyway. So the
 * search ends here. The variables are cleared to merge such states. */
inline stop_unless(condition) {
    if
    :: condition
    :: else ->
        d_step {
            for (replica : 0 .. 3) {
                listed[replica] = 0; intact[replica] = 0; confirming[replica] = 0;
                same_boot[replica] = 0; older_boot[replica] = 0
            }
            confirmed = 0; sent = 0; committed = 0; protected = 0; once_extinct = 0;
            answered = 0; holders = 0; counted = 0; names = 0; is_pruned = true
        }
    fi
}

/* quorum.repeat_listings, for the replicas in `answered`. */
inline repeat_listings(epoch) {
    do
    :: atomic {
        choose_listed_replica(answered);
        stop_unless(HAS(same_boot[_pid], replica));
        stop_unless(MUTATION == NO_FENCE || !HAS_HIGHER_EPOCH(listed[replica], epoch));
        names = names | (IS_CLAIM(object) -> listed[replica] : 0);
        answered = answered & ~BIT(replica); same_boot[_pid] = same_boot[_pid] & ~BIT(replica); replica = 0
    }
    :: answered == 0 -> break
    od
}

/* quorum.commit_object. For a claim, it leaves the union of the last listings in `names`. */
inline commit_object() {
    do
    :: atomic {
        choose_listed_replica(ALL & ~answered);
        stop_unless(MUTATION == NO_FENCE || !HAS_HIGHER_EPOCH(listed[replica], _pid));
        answered = answered | BIT(replica);
        same_boot[_pid] = same_boot[_pid] | BIT(replica);
        holders = holders | (HAS(listed[replica], object) << replica);
        counted = counted | (confirmed & holders & BIT(replica));
        names = names | (MUTATION == CLAIM_LISTED_ONCE && IS_CLAIM(object) -> listed[replica] : 0);
        replica = 0;
        stop_unless(COUNT(answered & ~holders) <= REPLICAS - MAJORITY);
        if
        :: COUNT(holders) >= MAJORITY && !HAS(protected, object) ->
            stop_unless(COPIES(object) != 0);
            protected = protected | BIT(object)
        :: else
        fi;
        if
        :: IS_CONFIRMED_QUORUM(holders, counted) ->
            answered = (IS_CLAIM(object) && MUTATION != CLAIM_LISTED_ONCE -> holders : 0);
            same_boot[_pid] = same_boot[_pid] & answered; holders = 0; counted = 0;
            break
        :: answered == ALL && !IS_CONFIRMED_QUORUM(holders, counted) ->
            stop_unless(!IS_CLAIM(object) || holders == ALL || MUTATION == CLAIM_ON_UNCONFIRMED_MAJORITY);
            answered = (MUTATION == ALL_LISTED_ONCE && !IS_CLAIM(object) -> 0 : ALL);
            holders = 0; counted = 0;
            break
        :: else
        fi
    }
    od;
    repeat_listings(_pid)
}

/* One listing of every replica. Each must list `required`, and `holders` gets those that list `tail`. */
inline list_all(required) {
    do
    :: atomic {
        choose_listed_replica(ALL & ~answered);
        stop_unless(HAS(same_boot[_pid], replica));
        stop_unless((listed[replica] & (required)) == (required));
        answered = answered | BIT(replica);
        holders = holders | (HAS(listed[replica], tail) << replica);
        names = names | listed[replica];
        replica = 0
    }
    :: atomic { answered == ALL -> answered = 0; break }
    od
}

/* tail.find_tail, for an entry that no replica could read. It skips one entry at most. */
inline skip_abandoned_tail() {
    same_boot[_pid] = ALL; /* The first listings only read the boots. */
    list_all((MUTATION != SKIP_WITHOUT_CLAIM_ON_ALL) << object);
    atomic { stop_unless(COUNT(holders) < MAJORITY); counted = holders; holders = 0; known = names }
    do
    :: atomic {
        choose_replica(ALL & ~answered);
        stop_unless(!HAS(intact[replica], tail));
        answered = answered | BIT(replica); replica = 0
    }
    :: atomic { answered == ALL -> answered = 0; break }
    od;
    if
    :: MUTATION != NO_LISTING_AFTER_READS -> list_all(0); stop_unless(holders == counted)
    :: else
    fi;
    atomic {
        tail = HIGHEST_ENTRY(known & ~BIT(tail));
        known = 0; holders = 0; counted = 0; same_boot[_pid] = 0
    }
}

active [EPOCHS] proctype leader() provided (!is_pruned) {
    byte replica, answered, holders, counted, tail, object = 1;
    short names, known;
    bool is_replaced;

    if
    :: _pid == 0
    :: else ->
        atomic { object = 3 * _pid; sent = sent | BIT(object) }
        commit_object();
        atomic { tail = HIGHEST_ENTRY(names); names = 0 }
        if
        :: skip
        :: DAMAGE && MUTATION != UNREADABLE_TAIL_SKIPPED -> skip_abandoned_tail()
        :: atomic {
            MUTATION == UNREADABLE_TAIL_SKIPPED && !HAS(intact[0] | intact[1], tail) ->
            tail = HIGHEST_ENTRY(sent & (BIT(tail) - 1))
        }
        fi;
        atomic {
            /* tail.find_packed_tail */
            tail = (MUTATION != PARTIAL_PACK_IGNORED && packed > tail -> packed : tail);
            stop_unless(EPOCH(tail) < _pid);
            /* Durability: the new leader has every entry that a lower epoch has committed. */
            assert(tail != 0 && (committed & (BIT(object) - 1) & ~CHAIN(tail)) == 0);
            ancestors[_pid] = CHAIN(tail);
            object++; sent = sent | BIT(object); tail = 0; names = 0
        }
    fi;
    do
    :: atomic { older_boot[_pid] = ALL; is_replaced = HAS_HIGHER_EPOCH(committed, _pid) }
        commit_object();
        atomic {
            /* Freshness: no reply comes from a leader whose successor had committed before the request. */
            assert(!is_replaced);
            record_commit(object);
            for (replica : 0 .. REPLICAS - 1) {
                if
                :: HAS(older_boot[_pid], replica) || MUTATION == EARLY_CONFIRMATION ->
                    confirming[replica] = confirming[replica] | (BIT(3 * _pid + 3) - BIT(object));
                    confirmed = confirmed | ((MUTATION == CONFIRMATION_WITHOUT_ENTRY) << replica);
                    confirm_replica(replica)
                :: else
                fi
            }
            replica = 0;
            older_boot[_pid] = 0; same_boot[_pid] = 0;
            /* The next round commits a new entry, or checks the leadership with the same one. */
            if
            :: object % 3 < (_pid == 0 -> 2 : ENTRIES) -> object++; sent = sent | BIT(object)
            :: skip
            fi
        }
    od
}

#if READERS
/* follower.catch_up. Each search checks one of its two promises, with one of the two kinds of quorum. */
active proctype reader() provided (!is_pruned) {
    byte replica, answered, holders, counted, tail;
    short names;
    bool is_total, is_deciding;

    atomic {
        if
        :: tail = HIGHEST_ENTRY(committed)
        :: is_deciding = true; choose_object(tail, (BIT(OBJECTS) - 1) & ~ALL_CLAIMS)
        fi;
        if
        :: is_total = true; same_boot[_pid] = ALL /* The first listings only read the boots. */
        :: skip
        fi
    }
    do
    :: atomic {
        choose_listed_replica(ALL & ~answered);
        stop_unless(!is_total || HAS(same_boot[_pid], replica));
        if
        :: is_deciding ->
            stop_unless(is_total || HAS(listed[replica], tail));
            stop_unless(MUTATION == READER_IGNORES_CLAIMS || !HAS_HIGHER_EPOCH(listed[replica], EPOCH(tail)))
        :: else -> stop_unless(HIGHEST_ENTRY(listed[replica]) < tail)
        fi;
        answered = answered | BIT(replica);
        holders = holders | (HAS(listed[replica], tail) << replica);
        counted = counted | (is_total -> 0 : confirmed & BIT(replica));
        same_boot[_pid] = same_boot[_pid] & ~BIT(replica); replica = 0;
        if
        :: (is_total -> answered == ALL : IS_CONFIRMED_QUORUM(answered, counted)) ->
            /* Completeness: no quorum lacks an entry that was committed before the reader began. */
            assert(is_deciding);
            /* The assumption must have held since a majority listed the entry. */
            stop_unless(COUNT(holders) >= MAJORITY && (HAS(protected, tail) || !HAS(once_extinct, tail)));
            protected = protected | BIT(tail);
            record_commit(tail);
            answered = 0; holders = 0; counted = 0; tail = 0; is_total = false; is_deciding = false;
            break
        :: else
        fi
    }
    od
}
#endif

#define RESET(sets, i) sets[i] = sets[i] & ~BIT(replica)

active proctype environment() provided (!is_pruned) {
    byte replica, object, fault_count;

    do
    :: atomic {
        fault_count < FAULTS -> fault_count++;
        /* The replicas are symmetric, so the first fault may as well hit the first one. */
        choose_replica((BIT(fault_count) - 1) & (BIT(FAULTY_REPLICAS) - 1));
        /* An old, empty or damaged disk lacks any objects. Below its highest intact entry, nobody can tell. */
        object = OBJECTS - 1;
        do
        :: object == 0 || HIGHEST_ENTRY(intact[replica]) > object -> break
        :: else ->
            if
            :: HAS(intact[replica], object) && (COUNT(COPIES(object)) > 1 || !HAS(protected, object)) ->
                intact[replica] = intact[replica] & ~BIT(object);
                once_extinct = once_extinct | ((READERS && COPIES(object) == 0) << object)
            :: HAS(protected, object) && COPIES(object) == BIT(replica) ->
                /* Repair has just copied it. */
                select (delivered : 1 .. REPLICAS - 1);
                delivered = (replica + delivered) % REPLICAS;
                store_object(delivered, object);
                intact[replica] = intact[replica] & ~BIT(object); delivered = 0
            :: DAMAGE && HAS(sent & ~listed[replica] & ~ALL_CLAIMS, object) ->
                /* It has just arrived. */
                listed[replica] = listed[replica] | BIT(object);
                once_extinct = once_extinct | ((READERS && COPIES(object) == 0) << object)
            :: skip
            fi;
            object--
        od;
        if
        :: skip ->
            /* The replica restarts, and lists what its disk has. */
            for (object : 1 .. OBJECTS - 1) {
                if
                :: listed[replica] = listed[replica] & (intact[replica] | ~BIT(object))
                :: DAMAGE && HAS(listed[replica] & ~intact[replica], object)
                fi
            }
            confirmed = confirmed & (MUTATION == NO_RESTART_RULE -> ALL : ~BIT(replica));
            confirming[replica] = 0;
            RESET(same_boot, 0); RESET(same_boot, 1); RESET(same_boot, 2); RESET(same_boot, 3);
            RESET(older_boot, 0); RESET(older_boot, 1); RESET(older_boot, 2)
        :: DAMAGE /* It keeps running, and lists the lost names from memory. */
        :: MUTATION == NO_MEMORY_CHECK -> listed[replica] = intact[replica]
        fi;
        replica = 0; object = 0
    }
#if PARTIAL_PACKS
    :: d_step {
        packed == 0 && (protected & ~ALL_CLAIMS & ~CHAIN(HIGHEST_ENTRY(committed))) == 0 ->
        packed = HIGHEST_ENTRY(committed);
        for (replica : 0 .. 3) {
            /* The first entry remains, so that a claimant finds a shorter log. */
            intact[replica] = intact[replica] & (ALL_CLAIMS | BIT(1)); listed[replica] = intact[replica];
            confirming[replica] = 0; same_boot[replica] = 0; older_boot[replica] = 0
        }
        confirmed = 0; protected = protected & (ALL_CLAIMS | BIT(1)); replica = 0
    }
#endif
    od
}

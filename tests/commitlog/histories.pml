/* Two histories of one log: an old copy of the store gets a leader, and the intact store returns.
 *
 * commit_log.pml has the quorums, so a store is one set of objects here. Both copies have one entry and a
 * blob. The intact history continues with entries of epoch 1 or 3. A leader of epoch 2 is elected on the old
 * copy, removes the blob, and deletes it. At any moment, also between a check and the request that follows it,
 * the intact store replaces the copy, or is merged into it. The operator may instead recover the copy, after
 * which the intact history's objects still arrive. The copy's leader may add a blob, and writes partial packs.
 *
 * Run: spin -a histories.pml && gcc -O2 -DSAFETY -o pan pan.c && ./pan -E
 */

#define NO_FOREIGN_RULE 1
#define UNCONDITIONAL_DELETION 2
#define DELETION_REQUIRES_LAST_ENTRY 3
#define NO_RESUMPTION 4
#define RESUMPTION_IGNORES_A_WATERMARK 5
#define RESUMPTION_AFTER_RECOVERY 6
#define RECOVERY_IN_THE_NEXT_EPOCH 7
#define WATERMARK_WITHOUT_CLIENT 8
#define PACK_NEEDS_NO_BLOB 9
#define BLOB_OF_ANY_ENTRY_COUNTS 10
#define MARKER_AFTER_COMMIT 11
#define MARKER_NEEDS_NO_PACK 12
#ifndef MUTATION
#define MUTATION 0
#endif

#define INTACT 0
#define COPY 1
#define RECOVERED 2
#define ENTRIES 3

/* The mounted store. Bit i is the copy's entry i, and bit 0 is its claim. */
byte copy_objects;
bool has_intact_history, is_merged, has_added_blob, has_marker, wrote_marker;
byte packed; /* The last entry of the copy's partial pack, or 0. */
byte blob_entry; /* The copy's entry that adds a blob, or 0. */
byte epochs[3];
byte head; /* The leader's last entry. */
bool is_stopped, is_halted, is_recovered;
bool has_served_client, has_copy_watermark;

#define HAS(i) ((copy_objects >> (i)) & 1)
#define ENTRY_COUNT (HAS(1) + HAS(2) + HAS(3))
/* foreign_epochs._has_own_partial_pack */
#define HAS_PACKED_BLOB (has_added_blob && (blob_entry <= packed || MUTATION == BLOB_OF_ANY_ENTRY_COUNTS))
#define HAS_OWN_PACK ((packed > 0 || (has_marker && MUTATION == MARKER_NEEDS_NO_PACK)) && (has_marker || HAS_PACKED_BLOB || MUTATION == PACK_NEEDS_NO_BLOB))
/* foreign_epochs.is_foreign_epoch */
#define IS_FOREIGN (MUTATION != NO_FOREIGN_RULE && has_intact_history && !HAS(0) && ENTRY_COUNT <= 2 && !HAS_OWN_PACK)

active proctype copy_leader() {
    byte required;
    copy_objects = copy_objects | 1;
    /* The claimant reads the tail after its claim, and so continues the intact history if that is back. */
    if
    :: atomic { has_intact_history -> is_stopped = true }
    :: atomic { else -> head = 1 }
    fi;
    do
    :: is_stopped -> break
    :: !is_stopped ->
        /* A commit or a read: the PUT of the last entry, and then the listing with its predecessor. */
        copy_objects = copy_objects | (1 << head);
        atomic { is_stopped = !HAS(head - 1) || epochs[RECOVERED] > 2 || (has_intact_history && epochs[INTACT] > 2) }
        if
        :: is_stopped -> break
        :: else
        fi;
        if
        :: atomic { !has_served_client -> is_halted = true } /* A watermark of the intact history arrives. */
        :: atomic { !is_halted -> has_served_client = true; has_copy_watermark = true }
        :: atomic { MUTATION == WATERMARK_WITHOUT_CLIENT && !is_halted -> has_copy_watermark = true }
        :: head >= 2 && !is_halted && required == 0 ->
            required = (MUTATION == DELETION_REQUIRES_LAST_ENTRY -> head : head - 1);
            run deletion(required)
        :: head < ENTRIES -> head++
        :: head < ENTRIES && blob_entry == 0 -> atomic { has_added_blob = true; blob_entry = head + 1 }; head++
        :: !wrote_marker ->
            atomic { has_marker = true; wrote_marker = true }
            if
            :: MUTATION == MARKER_AFTER_COMMIT -> packed = head
            :: else
            fi
        :: wrote_marker -> packed = head
        /* Any process writes blobs, also while the pack is in flight. */
        :: wrote_marker && head < ENTRIES && blob_entry == 0 ->
            atomic { has_added_blob = true; blob_entry = head + 1 }; packed = head; head++
        :: skip
        fi
    od
}

proctype deletion(byte required) {
    atomic {
        if
        :: HAS(required) || MUTATION == UNCONDITIONAL_DELETION ->
            assert(!has_intact_history || is_merged)
        :: else
        fi
    }
}

init {
    byte tail;
    atomic {
        epochs[COPY] = 2;
        if
        :: epochs[INTACT] = 1
        :: epochs[INTACT] = 3
        fi
    }
    if
    :: atomic { copy_objects = 0; packed = 0; has_added_blob = false; has_marker = false; has_intact_history = true }
    :: atomic { has_intact_history = true; is_merged = true }
    :: atomic {
            /* restart._format_time_epoch. The store lists no epoch above the copy's. */
            is_recovered = true;
            epochs[RECOVERED] = (MUTATION == RECOVERY_IN_THE_NEXT_EPOCH -> 2 : 4)
        }
        atomic { has_intact_history = true; is_merged = true }
    fi;
    /* A reader takes the highest epoch that has an entry and is not foreign. */
    atomic {
        tail = INTACT;
        if
        :: (ENTRY_COUNT > 0 || packed > 0) && !IS_FOREIGN && epochs[COPY] > epochs[INTACT] -> tail = COPY
        :: else
        fi;
        if
        :: is_recovered && epochs[RECOVERED] >= epochs[tail] -> tail = RECOVERED
        :: else
        fi;
        /* No watermark is needed to find a store that has replaced the copy. */
        assert(is_merged || tail == INTACT);
        /* restart.resume_history, with a watermark of the intact history, and the copy's if there is one. */
        if
        :: MUTATION != NO_RESUMPTION && (tail != RECOVERED || MUTATION == RESUMPTION_AFTER_RECOVERY) &&
            (!has_copy_watermark || MUTATION == RESUMPTION_IGNORES_A_WATERMARK) ->
            /* What a client was told is never given up without a halt. */
            assert(!has_served_client);
            tail = INTACT
        :: else
        fi;
        if
        :: is_recovered -> assert(tail == RECOVERED)
        /* A watermark that the tail lacks halts the deployment, which only a served client justifies. */
        :: else -> assert(has_served_client || (tail == INTACT && !has_copy_watermark))
        fi
    }
}

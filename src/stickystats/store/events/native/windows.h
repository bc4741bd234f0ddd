/* Kernels that aggregate a patient's inner events once per outer event, or query. A rectangle is a
 * pair of ranges, in two orders of the inner events. The first inputs are the inner segments, the
 * outer segments, the outer events' order by patient, and one or two ranges per outer event. */

typedef struct {
    size_t first_item, item_count, query_count;
    const int64_t *rows; /* Of each query in the outer vectors. */
} Group;

INLINE bool open_group(const Call *call, size_t patient, size_t range_count, Group *group) {
    int64_t items = call->vectors[1][patient], queries = call->vectors[2][patient];
    if (!is_range_within(items, call->lengths[call->operand_count - 1]) ||
        !is_range_within(queries, call->lengths[0]))
        return false;
    *group = (Group){get_start(items), get_stop(items) - get_start(items),
                     get_stop(queries) - get_start(queries), call->vectors[3] + get_start(queries)};
    FOR_EACH(query, group->query_count) {
        if ((size_t)group->rows[query] >= call->lengths[0]) return false;
        FOR_EACH(index, range_count) {
            int64_t range = call->vectors[4 + index][group->rows[query]];
            if (get_start(range) < get_start(items) || !is_range_within(range, get_stop(items)))
                return false;
        }
    }
    return true;
}

#define FOR_EACH_GROUP(group, range_count)                                 \
    Group group;                                                           \
    FOR_EACH(patient, call->lengths[1])                                    \
        if (!open_group(call, patient, range_count, &group)) return false; \
        else if (group.query_count)

/* A sparse table, of which one level exists at a time. */
KERNEL(reduce_ranges) {
    OUTPUT;
    INPUT(ranges, 4);
    INPUT(values, 5);
    PARAMETER(bias, 0);
    PARAMETER(flip, 1);
    int64_t *keys = call->scratch;
    FOR_EACH(row, call->lengths[0]) output[row] = NULL_VALUE;
    FOR_EACH_GROUP(group, 1) {
        FOR_EACH(item, group.item_count)
            keys[item] = encode_key(values[group.first_item + item], bias, flip);
        for (size_t width = 1; width <= group.item_count; width *= 2) {
            FOR_EACH(query, group.query_count) {
                int64_t row = group.rows[query];
                size_t start = get_start(ranges[row]) - group.first_item;
                size_t excess = get_stop(ranges[row]) - get_start(ranges[row]) - width;
                uint64_t fits = expand_flag(excess < width);
                int64_t left = keys[start & fits], right = keys[(start + excess) & fits];
                int64_t value = decode_key(select_scalar(left > right, left, right), bias, flip);
                output[row] = select_scalar(fits, value, output[row]);
            }
            FOR_EACH(item, group.item_count - width) {
                int64_t left = keys[item], right = keys[item + width];
                keys[item] = select_lane(left > right, left, right);
            }
        }
    }
    return true;
}

/* A wavelet matrix, of which one level exists at a time. A rectangle's sum is the difference of two
 * sums over the items of its first range whose rank is below a limit. */
KERNEL(sum_rectangles) {
    OUTPUT;
    INPUT(ranges, 4);
    INPUT(rank_ranges, 5);
    INPUT(ranks, 6);
    INPUT(weights, 7);
    typedef struct {
        uint64_t rank, weight;
    } Item;
    typedef struct {
        uint32_t start, stop, limit;
    } Cursor;
    memset(output, 0, 8 * call->lengths[0]);
    FOR_EACH_GROUP(group, 2) {
        size_t count = group.item_count, first = group.first_item;
        /* totals[i] has the number and the weight of the first i items whose bit is 0. */
        Item *items = call->scratch, *next_items = items + count, *totals = next_items + count;
        Cursor *cursors = (Cursor *)(totals + count + 1);
        FOR_EACH(item, count) items[item] = (Item){ranks[first + item] - first, weights[first + item]};
        FOR_EACH(query, group.query_count) {
            int64_t range = ranges[group.rows[query]] - pack_range(first, first);
            int64_t limits = rank_ranges[group.rows[query]] - pack_range(first, first);
            cursors[2 * query] = (Cursor){get_start(range), get_stop(range), get_start(limits)};
            cursors[2 * query + 1] = (Cursor){get_start(range), get_stop(range), get_stop(limits)};
        }
        for (size_t level = get_bit_length(count); level--;) {
            Item total = totals[0] = (Item){0, 0};
            FOR_EACH(item, count) {
                uint64_t is_zero = (items[item].rank >> level & 1) - 1;
                total = (Item){total.rank - is_zero, total.weight + (items[item].weight & is_zero)};
                totals[item + 1] = total;
            }
#define MOVE_INDEX(index, bit) \
    select_scalar(bit, total.rank + (index) - totals[index].rank, totals[index].rank)
            FOR_EACH(item, count)
                next_items[MOVE_INDEX(item, items[item].rank >> level & 1)] = items[item];
            FOR_EACH(query, group.query_count) {
                uint64_t sums[2];
                FOR_EACH(side, 2) {
                    Cursor *cursor = cursors + 2 * query + side;
                    bool bit = cursor->limit >> level & 1;
                    sums[side] = totals[cursor->stop].weight - totals[cursor->start].weight;
                    sums[side] &= expand_flag(bit);
                    cursor->start = (uint32_t)MOVE_INDEX(cursor->start, bit);
                    cursor->stop = (uint32_t)MOVE_INDEX(cursor->stop, bit);
                }
                output[group.rows[query]] += (int64_t)(sums[1] - sums[0]);
            }
            Item *previous_items = items;
            items = next_items, next_items = previous_items;
        }
    }
    return true;
}

#define SET_WORDS 8
#define SET_ITEMS (64 * SET_WORDS)
typedef uint64_t ItemSet __attribute__((vector_size(8 * SET_WORDS), aligned(8), may_alias));

/* Afterwards sets[counts[r]] has those of `length` items whose rank in the group is below r. */
INLINE bool index_ranks(const Group *group, const int64_t *ranks, size_t length, ItemSet *sets,
                        uint16_t *counts) {
    memset(counts, 0, (group->item_count + 1) * sizeof *counts);
    memset(sets, 0, (length + 1) * sizeof *sets);
    FOR_EACH(item, length) {
        if (ranks[item] - group->first_item >= group->item_count) return false;
        counts[ranks[item] - group->first_item + 1] = 1;
    }
    uint16_t total = 0;
    FOR_EACH(rank, group->item_count + 1) counts[rank] = total += counts[rank];
    FOR_EACH(item, length)
        sets[counts[ranks[item] - group->first_item + 1]][item / 64] = UINT64_C(1) << item % 64;
    FOR_EACH(item, length) sets[item + 1] |= sets[item];
    return true;
}

/* Tests SET_ITEMS items at a time, so its work is quadratic. Counting distinct values in rectangles
 * has no known algorithm near n log n. */
KERNEL(search_rectangles) {
    OUTPUT;
    INPUT(is_last, 8);
    PARAMETER(counts_distinct, 0);
    FOR_EACH(row, call->lengths[0]) output[row] = counts_distinct ? 0 : NULL_VALUE;
    FOR_EACH_GROUP(group, 2) {
        ItemSet(*sets)[SET_ITEMS + 1] = call->scratch;
        uint16_t *counts[2] = {(uint16_t *)(sets + 2), (uint16_t *)(sets + 2) + group.item_count + 1};
        uint8_t *carries = memset(counts[1] + group.item_count + 1, 0, group.query_count);
        for (size_t offset = 0; offset < group.item_count; offset += SET_ITEMS) {
            size_t first = group.first_item + offset;
            size_t length = MIN(SET_ITEMS, group.item_count - offset);
            uint64_t last_items[SET_WORDS] = {0};
            FOR_EACH(item, length) last_items[item / 64] |= (uint64_t)is_last[first + item] << item % 64;
            FOR_EACH(side, 2)
                if (!index_ranks(&group, call->vectors[6 + side] + first, length, sets[side], counts[side]))
                    return false;
            FOR_EACH(query, group.query_count) {
                int64_t row = group.rows[query], result = counts_distinct ? 0 : NULL_VALUE;
                ItemSet matches = ~(ItemSet){0};
                FOR_EACH(side, 2) {
                    int64_t range = call->vectors[4 + side][row];
                    matches &= sets[side][counts[side][get_start(range) - group.first_item]] ^
                               sets[side][counts[side][get_stop(range) - group.first_item]];
                }
                if (counts_distinct) {
                    /* The addition carries any match of a value to that value's last item. */
                    uint64_t carry = carries[query];
                    FOR_EACH(word, (length + 63) / 64) {
                        uint64_t others = ~last_items[word];
                        unsigned __int128 sum = (unsigned __int128)(matches[word] & others) + others + carry;
                        result += __builtin_popcountll(((uint64_t)sum | matches[word]) & ~others);
                        carry = (uint64_t)(sum >> 64);
                    }
                    carries[query] = (uint8_t)carry;
                    output[row] += result;
                } else {
                    for (size_t word = (length + 63) / 64; word--;) {
                        size_t bit = (size_t)__builtin_ctzll(matches[word] | UINT64_C(1) << 63);
                        result = select_scalar(matches[word], (int64_t)(first + 64 * word + bit), result);
                    }
                    output[row] = select_scalar(output[row] == NULL_VALUE, result, output[row]);
                }
            }
        }
    }
    return true;
}

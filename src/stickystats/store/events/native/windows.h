/* Kernels that aggregate a patient's inner events, or items, once per outer event, or query. A
 * rectangle is a pair of ranges, in two orders of the items. The first operands are the patients of
 * the queries and of the items, which both ascend, and the start and stop of one or two ranges. */

typedef struct {
    size_t first_item, item_count, first_query, query_count;
} Group;

/* Advances to the next patient that has queries. */
INLINE bool find_next_group(const Step *step, Group *group) {
    INPUT(query_patients, 0);
    INPUT(item_patients, 1);
    size_t query = group->first_query += group->query_count,
           item = group->first_item + group->item_count;
    size_t item_count = step->operands[1]->length;
    if (query == step->length) return false;
    Value patient = query_patients[query];
    while (query < step->length && query_patients[query] == patient) query++;
    while (item < item_count && item_patients[item] < patient) item++;
    group->first_item = item;
    while (item < item_count && item_patients[item] == patient) item++;
    group->item_count = item - group->first_item, group->query_count = query - group->first_query;
    return true;
}

#define FOR_EACH_GROUP(group) \
    for (Group group = {0}; !is_stop_requested(context) && find_next_group(step, &group);)

/* Returns a query's start or stop as an index among the group's items. */
INLINE uint32_t get_limit(const Step *step, const Group *group, size_t limit_index, size_t query) {
    INPUT(limits, 2 + limit_index);
    size_t index = (size_t)limits[group->first_query + query] - group->first_item;
    return (uint32_t)select_less((uint32_t)index, group->item_count, (uint32_t)index,
                                 group->item_count);
}

/* A sparse table, of which one level exists at a time. */
KERNEL(reduce_ranges) {
    OUTPUT;
    INPUT(values, 4);
    PARAMETER(flip, 0);
    FOR_EACH_GROUP(group) {
        Value *keys = context->scratch, *results = output + group.first_query;
        uint32_t (*ranges)[2] = (void *)(keys + group.item_count + LANE_COUNT);
        FOR_EACH(item, group.item_count)
            keys[item] = (values[group.first_item + item] ^ flip) - flip;
        FOR_EACH(query, group.query_count) {
            FOR_EACH(side, 2) ranges[query][side] = get_limit(step, &group, side, query);
            results[query] = NULL_VALUE;
        }
        for (size_t width = 1; width <= group.item_count; width *= 2) {
            FOR_EACH(query, group.query_count) {
                size_t start = ranges[query][0], excess = ranges[query][1] - start - width;
                uint64_t fits = expand_flag(excess < width);
                Value key = get_maximum(keys[start & fits], keys[(start + excess) & fits]);
                results[query] ^= (results[query] ^ ((key ^ flip) - flip)) & (Value)fits;
            }
            FOR_EACH_LANES(item, group.item_count - width)
                LANES(keys + item) = get_maxima(LANES(keys + item), LANES(keys + item + width));
        }
    }
    return true;
}

/* A wavelet matrix, of which one level exists at a time. A rectangle's sum is the difference of two
 * sums over the items of its first range whose rank is below a limit. */
KERNEL(sum_rectangles) {
    OUTPUT;
    INPUT(ranks, 6);
    INPUT(weights, 7);
    typedef struct {
        uint32_t rank;
        Unsigned weight;
    } __attribute__((packed, aligned(4))) Item;
    typedef struct {
        uint32_t start, stop, limit;
    } Cursor;
    FOR_EACH_GROUP(group) {
        size_t count = group.item_count, first = group.first_item;
        /* totals[i] has the number and the weight of the first i items whose bit is 0. */
        Item *items = context->scratch, *next_items = items + count, *totals = next_items + count;
        Cursor(*cursors)[2] = (void *)(totals + count + 1);
        Value *results = output + group.first_query;
        FOR_EACH(item, count)
            items[item] = (Item){(uint32_t)(ranks[first + item] - first), weights[first + item]};
        FOR_EACH(query, group.query_count) {
            uint32_t start = get_limit(step, &group, 0, query),
                     stop = get_limit(step, &group, 1, query);
            FOR_EACH(side, 2)
                cursors[query][side] =
                    (Cursor){start, stop, get_limit(step, &group, 2 + side, query)};
            results[query] = 0;
        }
        for (size_t level = get_bit_length(count); level--;) {
            Item total = totals[0] = (Item){0, 0};
            FOR_EACH(item, count) {
                Unsigned is_zero = (Unsigned)(items[item].rank >> level & 1) - 1;
                total = (Item){total.rank - (uint32_t)is_zero,
                               total.weight + (items[item].weight & is_zero)};
                totals[item + 1] = total;
            }
#define MOVE_INDEX(index, is_one) \
    (totals[index].rank +         \
     ((total.rank + (uint32_t)(index) - 2 * totals[index].rank) & (uint32_t)(is_one)))
            FOR_EACH(item, count)
                next_items[MOVE_INDEX(item, -(items[item].rank >> level & 1))] = items[item];
            FOR_EACH(query, group.query_count) {
                Unsigned sums[2];
                FOR_EACH(side, 2) {
                    Cursor cursor = cursors[query][side];
                    Unsigned is_one = -(Unsigned)(cursor.limit >> level & 1);
                    sums[side] =
                        (totals[cursor.stop].weight - totals[cursor.start].weight) & is_one;
                    cursor.start = MOVE_INDEX(cursor.start, is_one),
                    cursor.stop = MOVE_INDEX(cursor.stop, is_one);
                    cursors[query][side] = cursor;
                }
                results[query] += (Value)(sums[1] - sums[0]);
            }
            Item *previous_items = items;
            items = next_items, next_items = previous_items;
        }
    }
    return true;
}

#define SET_WORDS 8
#define SET_ITEMS (64 * SET_WORDS)
#define SET_VECTORS (8 * SET_WORDS / VECTOR_BYTES)
typedef union {
    uint64_t words[SET_WORDS];
    Lanes vectors[SET_VECTORS];
} ItemSet;

/* Which of 64 ranks belong to the current items, and how many lower ranks do. */
typedef struct {
    uint64_t bits, count;
} RankWord;

INLINE size_t count_lower_ranks(const RankWord *words, size_t rank) {
    RankWord word = words[rank / 64];
    return word.count + (size_t)__builtin_popcountll(word.bits & ~(UINT64_MAX << rank % 64));
}

/* Afterwards sets[count_lower_ranks(words, r)] has those of `length` items whose rank is below r.
 */
INLINE bool index_ranks(const Group *group, const Value *ranks, size_t length, ItemSet *sets,
                        RankWord *words) {
    size_t word_count = group->item_count / 64 + 1, total = 0;
    memset(words, 0, word_count * sizeof *words);
    memset(sets, 0, (length + 1) * sizeof *sets);
    FOR_EACH(item, length) {
        size_t rank = (size_t)ranks[item] - group->first_item;
        if (rank >= group->item_count) return false;
        words[rank / 64].bits |= UINT64_C(1) << rank % 64;
    }
    FOR_EACH(word, word_count)
        words[word].count = total, total += (size_t)__builtin_popcountll(words[word].bits);
    FOR_EACH(item, length) {
        size_t position = count_lower_ranks(words, (size_t)ranks[item] - group->first_item);
        sets[position + 1].words[item / 64] = UINT64_C(1) << item % 64;
    }
    FOR_EACH(item, length)
        FOR_EACH(part, SET_VECTORS) sets[item + 1].vectors[part] |= sets[item].vectors[part];
    return true;
}

/* The addition carries any match of a value to that value's last item. */
INLINE Value count_matching_values(const ItemSet *matches, const ItemSet *others, uint8_t *carry) {
    Value count = 0;
    uint64_t carried = *carry;
    FOR_EACH(word, SET_WORDS) {
        uint64_t match = matches->words[word], other = others->words[word];
        unsigned __int128 sum = (unsigned __int128)(match & other) + other + carried;
        count += __builtin_popcountll(((uint64_t)sum | match) & ~other);
        carried = (uint64_t)(sum >> 64);
    }
    *carry = (uint8_t)carried;
    return count;
}

/* Returns SET_ITEMS or more if there is none. */
INLINE size_t find_first_match(const ItemSet *matches) {
    unsigned occupied = 1 << SET_WORDS;
    FOR_EACH(word, SET_WORDS) occupied |= (unsigned)(matches->words[word] != 0) << word;
    size_t word = (size_t)__builtin_ctz(occupied);
    return 64 * word +
           (size_t)__builtin_ctzll(matches->words[word % SET_WORDS] | UINT64_C(1) << 63);
}

/* Tests SET_ITEMS items at a time, so its work is quadratic. Counting distinct values in rectangles
 * has no known algorithm near n log n. */
KERNEL(search_rectangles) {
    OUTPUT;
    INPUT(is_last, 8);
    PARAMETER(counts_distinct, 0);
    FOR_EACH(row, step->length) output[row] = counts_distinct ? 0 : NULL_VALUE;
    FOR_EACH_GROUP(group) {
        ItemSet(*sets)[SET_ITEMS + 1] = context->scratch;
        size_t word_count = group.item_count / 64 + 1;
        RankWord *words = (RankWord *)(sets + 2);
        uint8_t *carries = memset(words + 2 * word_count, 0, group.query_count);
        for (size_t offset = 0; offset < group.item_count; offset += SET_ITEMS) {
            size_t first = group.first_item + offset,
                   length = MIN(SET_ITEMS, group.item_count - offset);
            ItemSet others = {0};
            FOR_EACH(item, length)
                others.words[item / 64] |= (uint64_t)(is_last[first + item] == 0) << item % 64;
            FOR_EACH(side, 2) {
                INPUT(ranks, 6 + side);
                if (!index_ranks(&group, ranks + first, length, sets[side],
                                 words + side * word_count))
                    return false;
            }
            FOR_EACH(query, group.query_count) {
                const ItemSet *limits[4];
                ItemSet matches;
                FOR_EACH(index, 4) {
                    size_t limit = get_limit(step, &group, index, query);
                    limits[index] =
                        sets[index / 2] + count_lower_ranks(words + index / 2 * word_count, limit);
                }
                FOR_EACH(part, SET_VECTORS)
                    matches.vectors[part] = limits[1]->vectors[part] & ~limits[0]->vectors[part] &
                                            limits[3]->vectors[part] & ~limits[2]->vectors[part];
                Value *result = output + group.first_query + query;
                if (counts_distinct) {
                    *result += count_matching_values(&matches, &others, carries + query);
                } else {
                    size_t item = find_first_match(&matches);
                    *result = (Value)select_scalar((*result == NULL_VALUE) & (item < SET_ITEMS),
                                                   first + item, *result);
                }
            }
        }
    }
    return true;
}

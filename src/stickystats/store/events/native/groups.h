/* Kernels that aggregate, sort or search each patient's events. A patient's segment is the range of
 * that patient's elements in a vector that is sorted by patient. */

KERNEL(reduce_sum) {
    OUTPUT;
    INPUT(patients, 1);
    INPUT(values, 2);
    size_t patient_count = call->lengths[0];
    memset(output, 0, 8 * patient_count);
    FOR_EACH(row, call->lengths[1]) {
        if ((size_t)patients[row] >= patient_count) return false;
        output[patients[row]] += values[row];
    }
    return true;
}

KERNEL(reduce_extreme) {
    OUTPUT;
    INPUT(patients, 1);
    INPUT(values, 2);
    INPUT(mask, 3);
    PARAMETER(bias, 0);
    PARAMETER(flip, 1);
    size_t patient_count = call->lengths[0];
    FOR_EACH(patient, patient_count) output[patient] = INT64_MIN;
    FOR_EACH(row, call->lengths[1]) {
        if ((size_t)patients[row] >= patient_count) return false;
        int64_t key = select_scalar(mask[row], encode_key(values[row], bias, flip), INT64_MIN);
        int64_t previous = output[patients[row]];
        output[patients[row]] = select_scalar(key > previous, key, previous);
    }
    FOR_EACH(patient, patient_count) output[patient] = decode_key(output[patient], bias, flip);
    return true;
}

KERNEL(sort_digit) {
    OUTPUT;
    INPUT(order, 1);
    INPUT(keys, 2);
    size_t length = call->lengths[0], shift = call->parameters[0] & 63, total = 0;
    size_t mask = ((size_t)1 << MIN((size_t)call->parameters[1], MAX_DIGIT_BITS)) - 1;
    uint32_t cursors[1 << MAX_DIGIT_BITS];
    memset(cursors, 0, (mask + 1) * sizeof *cursors);
    FOR_EACH(row, length) cursors[(uint64_t)keys[row] >> shift & mask]++;
    FOR_EACH(digit, mask + 1) {
        size_t count = cursors[digit];
        cursors[digit] = (uint32_t)total;
        total += count;
    }
    FOR_EACH(row, length) {
        if ((size_t)order[row] >= length) return false;
        size_t position = cursors[(uint64_t)keys[order[row]] >> shift & mask]++;
        if (position >= length) return false;
        output[position] = order[row];
    }
    return true;
}

KERNEL(invert_order) {
    OUTPUT;
    INPUT(order, 1);
    FOR_EACH(row, call->lengths[0]) {
        if ((size_t)order[row] >= row_stop) return false;
        output[order[row]] = (int64_t)row;
    }
    return true;
}

KERNEL(find_segments) {
    OUTPUT;
    INPUT(patients, 1);
    size_t patient_count = call->lengths[0], start = 0;
    memset(output, 0, 8 * patient_count);
    FOR_EACH(row, call->lengths[1]) {
        if ((size_t)patients[row] >= patient_count) return false;
        output[patients[row]]++;
    }
    FOR_EACH(patient, patient_count) {
        size_t stop = start + (size_t)output[patient];
        output[patient] = pack_range(start, stop);
        start = stop;
    }
    return true;
}

KERNEL(merge_eras) {
    OUTPUT;
    INPUT(patients, 1);
    INPUT(starts, 2);
    INPUT(ends, 3);
    PARAMETER(gap_days, 0);
    bool *is_first = call->scratch, is_last = true;
    int64_t patient = -1, end = 0;
    FOR_EACH(row, call->lengths[0]) {
        is_first[row] = (patients[row] != patient) | (starts[row] > end + gap_days);
        output[row] = end = select_scalar(is_first[row] | (ends[row] > end), ends[row], end);
        patient = select_scalar(starts[row] == NULL_VALUE, -1, patients[row]);
    }
    for (size_t row = call->lengths[0]; row--; is_last = is_first[row]) {
        end = select_scalar(is_last, output[row], end);
        output[row] = select_scalar(is_first[row] & (starts[row] != NULL_VALUE), end, NULL_VALUE);
    }
    return true;
}

KERNEL(find_periods) {
    OUTPUT;
    INPUT(patients, 1);
    INPUT(days, 2);
    INPUT(segments, 3);
    INPUT(starts, 4);
    INPUT(ends, 5);
    size_t patient_count = call->lengths[3], period_count = call->lengths[4];
    FOR_EACH(row, call->lengths[0]) {
        if ((size_t)patients[row] >= patient_count) return false;
        int64_t segment = segments[patients[row]], day = days[row];
        if (!is_range_within(segment, period_count)) return false;
        size_t index = get_start(segment), length = get_stop(segment) - index;
        output[row] = NULL_VALUE;
        if (length == 0) continue;
        for (; length > 1; length -= length / 2)
            index += length / 2 & expand_flag(starts[index + length / 2] <= day);
        bool is_inside = (starts[index] <= day) & (day <= ends[index]);
        output[row] = select_scalar(is_inside, (int64_t)index, NULL_VALUE);
    }
    return true;
}

/* The number of steps follows from the segment, since the range can depend on conditions. */
KERNEL(narrow_ranges) {
    OUTPUT;
    INPUT(segments, 1);
    INPUT(ranges, 2);
    INPUT(lows, 3);
    INPUT(highs, 4);
    INPUT(keys, 5);
    size_t key_count = call->lengths[5];
    FOR_EACH(row, call->lengths[0]) {
        if (!is_range_within(ranges[row], key_count) || !is_range_within(segments[row], key_count))
            return false;
        size_t start = get_start(ranges[row]), stop = start, limit = get_stop(ranges[row]);
        size_t level_count = get_bit_length(get_stop(segments[row]) - get_start(segments[row]));
        int64_t low = lows[row], high = highs[row];
        for (size_t step = (size_t)1 << level_count >> 1; step; step /= 2) {
            uint64_t fits = expand_flag(start + step <= limit);
            start += step & fits & expand_flag(keys[(start + step - 1) & fits] < low);
            fits = expand_flag(stop + step <= limit);
            stop += step & fits & expand_flag(keys[(stop + step - 1) & fits] <= high);
        }
        bool is_empty = (low == NULL_VALUE) | (high == NULL_VALUE) | (stop < start);
        output[row] = select_scalar(is_empty, pack_range(start, start), pack_range(start, stop));
    }
    return true;
}

"""Choosing and packing layers (see layout.Layers), which replace most postings of common codes."""

from typing import NamedTuple

import numpy as np

from stickystats.store._scan import BLOCK_ROWS, SLOT_ROWS
from stickystats.store.output import Array, BlockReader, StoreOutput

LAYER_BYTES = BLOCK_ROWS // SLOT_ROWS
# Expanding a layer takes about as long as applying this many postings.
MIN_LAYER_POSTINGS = 400
MAX_LAYERS_PER_ID = 4  # As large as a bitmap.
MAX_LAYERED_IDS = 255


class LayerPlan(NamedTuple):
    ids: Array  # Ascending.
    id_indexes: Array  # Per id of the column, its index in `ids`, or len(ids) if it is absent.
    layer_counts: Array  # [block][index in `ids`]
    posting_count: int  # In all layers.


def plan_layers(
    output: StoreOutput,
    posting_counts: Array,
    read_block: BlockReader,
    posting_bytes: int,
    budget_bytes: int,
) -> LayerPlan | None:
    """Choose the fullest layers. `budget_bytes` limits their size, net of their postings."""
    ids = np.argsort(-posting_counts, kind="stable")[:MAX_LAYERED_IDS]
    ids = np.sort(ids[posting_counts[ids] >= MIN_LAYER_POSTINGS])
    id_indexes = np.full(len(posting_counts), len(ids), np.uint8)
    id_indexes[ids] = np.arange(len(ids))

    def count_slots(block: slice) -> Array:
        """Return, per layer depth and id, the number of slots that would have a row."""
        rows, block_ids = read_block(block)
        slots = id_indexes.take(block_ids).astype(np.intp) * LAYER_BYTES + rows // SLOT_ROWS
        row_counts = np.bincount(slots, minlength=(len(ids) + 1) * LAYER_BYTES).astype(np.uint8)
        row_counts = row_counts.reshape(-1, LAYER_BYTES)[:-1]
        depths = range(MAX_LAYERS_PER_ID)
        return np.array([(row_counts > depth).sum(axis=1, dtype=np.uint16) for depth in depths])

    if len(ids) == 0:
        return None
    slot_counts = np.array(list(output.map_items(count_slots, output.blocks)), np.int64)
    descending = -np.sort(-slot_counts[slot_counts >= MIN_LAYER_POSTINGS])
    exceeds_budget = np.cumsum(LAYER_BYTES - posting_bytes * descending) > budget_bytes
    is_chosen = slot_counts > descending[exceeds_budget].max(initial=MIN_LAYER_POSTINGS - 1)
    if not is_chosen.any():
        return None
    return LayerPlan(ids, id_indexes, is_chosen.sum(axis=1), int(slot_counts[is_chosen].sum()))


def pack_layers(plan: LayerPlan, block_index: int, rows: Array, ids: Array) -> tuple[Array, Array]:
    """Return a block's layers, and the positions in `rows` and `ids` of the postings in them."""
    layer_counts = np.append(plan.layer_counts[block_index], 0)
    first_layers = np.cumsum(layer_counts) - layer_counts
    layers = np.full(first_layers[-1] * LAYER_BYTES, SLOT_ROWS, np.uint8)
    id_indexes = plan.id_indexes.take(ids)
    positions, packed = np.flatnonzero((layer_counts > 0).take(id_indexes)), []
    for depth in range(MAX_LAYERS_PER_ID):
        positions = positions[layer_counts[id_indexes[positions]] > depth]
        slots, bits = np.divmod(rows[positions], SLOT_ROWS)
        slots = slots + (first_layers[id_indexes[positions]] + depth) * LAYER_BYTES
        layers[slots] = bits  # One of each slot's rows remains.
        is_packed = layers[slots] == bits
        packed.append(positions[is_packed])
        positions = positions[~is_packed]
    return layers, np.concatenate(packed)

"""Reports one site's committed entries and its messages to the models."""

import msgspec

from stickystats.protocol import messages, repair_messages
from stickystats.protocol.state_format import decode_state
from stickystats.site.state import commands
from stickystats.site.state.draws import DRAW_PREFIX, decode_draw
from stickystats.site.state.model import SiteState
from tests.simulation.attempt_calls import Committed, Vote, split_answer
from tests.simulation.model import atomicity, charges, coordinator_rollback, votes
from tests.simulation.scheduler import require


def _list_draws(records):
    for key, value in records:
        if key.startswith(DRAW_PREFIX):
            yield key.removeprefix(DRAW_PREFIX), decode_draw(value)


class SiteObserver:
    def __init__(self, world, name, history):
        self._world, self._name, self._history = world, name, history
        self._models = world.models
        self._is_stopped = False
        self._logged_epoch = 0
        self.highest_epoch = 0  # That it has logged, even if a rollback has lost the entry.

    def roll_back_models(self, backup_ms):
        entries = self._history.entries
        self._logged_epoch = 0
        self._is_stopped = entries and decode_state(entries[-1].state, SiteState).missing_position
        draws = list(_list_draws(self._history.get_records(len(entries)).items()))
        for model in self._models.values():
            site = model.sites[self._name]
            site.record_rollback(backup_ms, model.now_ms)
            site.saved_draws = {
                model.draws[key] for key, draw in draws if draw.dataset == model.name
            }
            site.charged_draws = {
                model.draws[draw_id]
                for draw_id, draw in draws
                if (draw.dataset, draw.state) == (model.name, "charged")
            }
            coordinator_rollback.record_double_rollback(model, site)

    def inspect_entry(self, entry, state):
        name, writes = self._name, self._history.entries[-1].writes
        for draw_id, draw in _list_draws(writes):
            model = self._models[draw.dataset]
            charges.record_site_draw(model, name, draw_id, draw.state == "charged")
        for dataset_name, dataset in state.datasets.items():
            charges.check_site_ledger(self._models[dataset_name], name, dataset)
            charges.check_attempt_states(self._models[dataset_name], name, dataset.attempts)
        if self._is_stopped and not state.missing_position:
            for model in self._models.values():
                charges.record_restore(model, name)
        self._is_stopped = state.missing_position
        if isinstance(entry, commands.RecordSourceCheck) and entry.is_drifted:
            self._models[entry.dataset].sites[name].drift_report_ms = self._world.scheduler.now_ms
        for item in entry.entries if isinstance(entry, commands.AttemptBatch) else ():
            if isinstance(item, commands.PrepareAttempt) and item.is_repeat and item.refusal:
                self._models[item.dataset].refused_repeat_ids.add(item.release_id)
        if state.log_position:
            self._check_fence(entry, state.log_position.epoch, writes)

    def _check_fence(self, entry, epoch, writes):
        message = f"P8: {self._name} obeyed a message of an earlier epoch"
        require(epoch >= self._logged_epoch, message)
        self._logged_epoch, self.highest_epoch = epoch, max(self.highest_epoch, epoch)
        call_position = isinstance(entry, commands.AttemptBatch) and entry.log_position
        require(not (call_position and call_position.epoch < epoch and writes), message)

    def inspect_reply(self, reply):
        """Return the numbers of the attempts on which `reply` votes yes."""
        name, body, answer = self._name, self._world.call_bodies[reply.call_id], reply.answer
        model, yes_numbers = self._models[body.dataset], []
        for part in split_answer(body, answer):
            model.counters[f"reply: {type(part).__name__}"] += 1
            attempt = model.attempts.get(part.attempt)
            if isinstance(part, Vote):
                votes.record_vote(model, name, attempt, part.refusal)
                yes_numbers += [part.attempt] * (part.refusal is None)
            elif isinstance(part, Committed):
                charges.record_commit(model, name, attempt)
        # An empty one went to a coordinator follower, in a message that is checked too.
        if isinstance(answer, messages.Committed) and answer.sealed:
            attempts = [model.attempts[number] for number in body.attempts]
            sizes = tuple(body.packed_sizes.get(number, 0) for number in body.attempts)
            atomicity.check_sealed_reply(model, name, attempts, sizes, answer.sealed)
        return yes_numbers

    def inspect_recovery_answer(self, answer):
        """Values also leave a site when the coordinator collects an unpublished release."""
        query = self._world.query_bodies[self._name, answer.query_id]
        if not isinstance(query, repair_messages.SealReleases):
            return
        sealed = msgspec.msgpack.decode(answer.body, type=repair_messages.SealedReleases).sealed
        for model in self._models.values() if sealed else ():
            if model.list_attempts(query.releases[0].release_id):
                attempts = [model.list_attempts(item.release_id)[-1] for item in query.releases]
                for attempt in attempts:
                    charges.check_values_are_charged(model, self._name, attempt)
                sizes = (0,) * len(attempts)
                atomicity.check_sealed_reply(model, self._name, attempts, sizes, sealed)
                model.counters["values collected"] += 1

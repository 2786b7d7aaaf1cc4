"""The scheduler's part: it registers a coflow for each run of a shuffle, and ends it."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import itertools
import os
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from distributed import Scheduler, SchedulerPlugin
from distributed.protocol.pickle import dumps
from distributed.shuffle._core import barrier_key, id_from_key

from .._agent import RESTART_PATIENCE, Error
from .._coflow import Client
from ._patience import (
    ENDING_THREADS,
    PATIENCE,
    THREADS,
    logger,
    off_the_loop,
    patiently,
)
from ._worker import LONGEST_PAUSE, Senders

# A shuffle may pause for as long as its inputs take to compute. So its scheduler keeps its coflow alive, and only a dead
# one's reach KEPT_ALIVE_MS. IDLE_MS is for a cluster that takes no keep-alives.
KEEP_ALIVE_SECONDS = 30.0
KEPT_ALIVE_MS = 600 * 1000
IDLE_MS = 24 * 3600 * 1000
# The coordinators keep no more of a tenant's jobs than this.
MAX_JOBS = 10_000
# The token's file gets this many seconds to be replaced.
TOKEN_PATIENCE = 15
# A barrier waits this many seconds to learn whether its coflow was cancelled. In an outage it then goes on.
SEAL_PATIENCE = 2.0
# A queued shuffle waits this many seconds for a place that another of its scheduler's may hold.
SIBLING_PATIENCE = 5.0
# A worker's question about a ticket holds a connection at both ends, so it is answered after so many seconds at the latest.
ANSWER_PATIENCE = 0.1


class Run:
    """One attempt at a shuffle, and its coflow."""

    def __init__(self, client: Client, run_id: int, name: str, job: str, urgency: str) -> None:
        self.id = run_id
        self._client = client
        self._name = name
        self._later_names = (f"{name}+{n}" for n in itertools.count(1))
        self._registration = {"job": job, "urgency": urgency, "idle_ms": IDLE_MS, "provisional": True}
        self._ending: asyncio.Future[Error | None] | None = None
        self._admission = self._register()
        self.standing_ticket: str | None = None  # The run goes on under this, and has given its own coflow up.
        self.dropped: asyncio.Future[Any] = asyncio.Future()  # It is done once Dask has no more use for this run.
        self._state = "active"  # The first ending that was heard, since the coordinators soon forget it.
        self._reason = ""
        self._keeping_alive = asyncio.ensure_future(self._keep_alive())

    def _register(self) -> asyncio.Future[dict[str, Any]]:
        return asyncio.ensure_future(self._await_admission())

    async def _await_admission(self) -> dict[str, Any]:
        """Takes a new name whenever the last one's time in the queue has run out."""
        deadline = time.monotonic() + PATIENCE
        while True:
            try:
                return await self._repeat(functools.partial(self._register_once, {**self._registration, "name": self._name}))
            except Error as error:
                if error.code != "coflow_closed" or self._ending or time.monotonic() > deadline:
                    raise
            self._name = next(self._later_names)

    def _register_once(self, registration: dict[str, Any]) -> dict[str, Any]:
        """A run that has ended stops asking, and its cancel then follows its last registration."""
        if self._ending:
            raise Error("cancelled", f"the run of coflow {self._name} has ended")
        return self._client._call_once(f"/v1/register?entrances=any&kept_alive_ms={KEPT_ALIVE_MS}", registration)

    async def _keep_alive(self) -> None:
        while True:
            await asyncio.sleep(KEEP_ALIVE_SECONDS)
            if self.holds_a_place:
                with contextlib.suppress(Error, OSError):
                    call = functools.partial(self._client._call_once, "/v1/wait?keep_alive=true", {"id": self._admission.result()["id"]})
                    await self._note_state(off_the_loop(call))

    async def _note_state(self, answer: Awaitable[dict[str, Any]]) -> None:
        """No clock tells a cancelled coflow from one that has timed out, so one that is forgotten stops its shuffle."""
        try:
            found = await answer
            state, reason = found["state"], found.get("reason", "")
        except Error as error:
            if error.code != "coflow_closed":
                raise
            state, reason = "cancelled", "it has ended and been forgotten, and may have been cancelled"
        if self._state == "active" or state == "active":
            self._state, self._reason = state, reason

    async def _call(self, path: str, body: dict[str, Any]) -> dict[str, Any]:
        threads = ENDING_THREADS if path in ("/v1/seal", "/v1/cancel") else THREADS
        return await self._repeat(functools.partial(self._client._call_once, path, body), threads)

    async def _repeat(self, attempt: Callable[[], dict[str, Any]], threads: ThreadPoolExecutor = THREADS) -> dict[str, Any]:
        for _ in range(TOKEN_PATIENCE):
            try:
                return await patiently(attempt, threads=threads)
            except (Error, OSError) as error:
                if isinstance(error, Error) and error.code != "bad_token":
                    raise
            await asyncio.sleep(1)
        return await patiently(attempt, threads=threads)

    @property
    def holds_a_place(self) -> bool:
        return self._admission.done() and not self._admission.exception() and not self._ending

    async def ticket(self, sibling_holds_a_place: Callable[[], bool], refused: bool) -> str:
        """A run that waits keeps its workers' threads, without which a sibling might never finish and free its place."""
        if self._admission.done() and self._admission.exception() and not self.standing_ticket:
            self._admission = self._register()
        admission = self._admission
        while not admission.done() and not self.standing_ticket:
            await asyncio.wait([admission], timeout=SIBLING_PATIENCE)
            if not admission.done() and sibling_holds_a_place():
                hello = await self._call("/v1/hello", {})
                if not admission.done():
                    self.standing_ticket = hello.get("standing_ticket")
        if refused and (self.standing_ticket or await self._has_outlived_its_coflow()):  # The token may have been replaced.
            self.standing_ticket = (await self._call("/v1/hello", {}))["standing_ticket"]
        if self.standing_ticket:
            self.end("run in the standing coflow, since another of its scheduler's held its place")
        ticket: str = self.standing_ticket or admission.result()["ticket"]
        return ticket

    async def _has_outlived_its_coflow(self) -> bool:
        """The leader takes a scheduler that it cannot hear for a dead one."""
        await self._note_state(self._call("/v1/wait", {"id": self._admission.result()["id"]}))
        return self._state not in ("active", "cancelled")

    def end(self, outcome: str) -> asyncio.Future[Error | None]:
        """Seals the coflow if the barrier has passed, and otherwise cancels it. The result tells if someone else has cancelled it."""
        self._keeping_alive.cancel()
        self._ending = self._ending or asyncio.ensure_future(self._end(outcome))
        return self._ending

    async def _end(self, outcome: str) -> Error | None:
        await asyncio.wait([self._admission])
        coflow = {"name": self._name} if self._admission.exception() else {"id": self._admission.result()["id"]}  # It may be queued.
        try:
            if outcome == "memory":
                return await self._seal(coflow)
            await self._call("/v1/cancel", {**coflow, "reason": f"the shuffle was {outcome}"})
        except (Error, OSError) as error:
            logger.warning("Coflow %s could not be ended: %s", self._name, error)
        return None

    async def _seal(self, coflow: dict[str, Any]) -> Error | None:
        """Every worker has had an answer to each shard that it sent, also to those that it sent again."""
        try:
            await self._call("/v1/seal", {**coflow, "received": True, "accept_broken": True})
        except Error as error:
            if error.code != "coflow_closed":
                raise
            await self._note_state(self._call("/v1/wait", coflow))
            if self._state != "cancelled":
                raise
            return Error("cancelled", f"coflow {self._name} was cancelled: {self._reason}")
        return None


class Coflows(SchedulerPlugin):
    _client: Client  # from the start on

    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._runs: dict[str, Run] = {}  # by the shuffle's ID
        self._endings: set[asyncio.Future[Error | None]] = set()
        self._questions: dict[tuple[str, int, bool], asyncio.Future[str | None]] = {}  # by the arguments of `_ticket`
        self._job = os.environ.get("SHUFFLEFAIR_JOB", "")
        self._numbers: dict[str, int] = {}  # by the shuffle's ID
        if len(self._job.encode()) > 200 or not self._job.isprintable():
            raise Error("bad_request", "SHUFFLEFAIR_JOB must be printable text of at most 200 bytes")
        self._urgency = os.environ.get("SHUFFLEFAIR_URGENCY") or "normal"
        if self._urgency not in ("urgent", "normal", "background"):
            raise Error("bad_request", "SHUFFLEFAIR_URGENCY must be urgent, normal or background")

    async def start(self, scheduler: Scheduler) -> None:
        """Stops the scheduler for a missing agent or a wrong token, and has the agent fetch a quota."""
        self._client = Client()
        await patiently(functools.partial(self._client._call_once, "/v1/hello", {}), RESTART_PATIENCE)
        scheduler.handlers["shufflefair_ticket"] = self._ticket_if_ready
        scheduler.handlers["shuffle_barrier"] = self._barrier
        await scheduler.register_worker_plugin(None, dumps(Senders()), name="shufflefair", idempotent=False)

    async def _ticket_if_ready(self, shuffle_id: str, run_id: int, refused: bool = False) -> str | None:
        """Is like `_ticket`, but returns an empty text while that waits. All workers share the wait."""
        key = shuffle_id, run_id, refused
        if key not in self._questions:
            self._questions[key] = asyncio.ensure_future(self._ticket(*key))
        question = self._questions[key]
        await asyncio.wait([question], timeout=ANSWER_PATIENCE)
        if not question.done():
            return ""
        if question.cancelled() or not question.exception():
            self._forget(key, question)
        else:  # The other workers are between two questions.
            asyncio.get_running_loop().call_later(2 * LONGEST_PAUSE, self._forget, key, question)
        return None if question.cancelled() else question.result()

    def _forget(self, key: tuple[str, int, bool], question: asyncio.Future[str | None]) -> None:
        if self._questions.get(key) is question:
            del self._questions[key]

    async def _ticket(self, shuffle_id: str, run_id: int, refused: bool = False) -> str | None:
        """Returns None if that run is over."""
        shuffle = self._scheduler.plugins["shuffle"].active_shuffles.get(shuffle_id)
        if shuffle is None or shuffle.run_id != run_id or self._scheduler.tasks[barrier_key(shuffle_id)].state == "memory":
            return None
        run = self._runs.get(shuffle_id)
        if run is None or run.id != run_id:
            self._end(shuffle_id, "restarted")
            name = f"dask/{self._scheduler.id[-12:]}/{shuffle_id}.{run_id}"
            run = self._runs[shuffle_id] = Run(self._client, run_id, name, self._job_of(shuffle_id), self._urgency)
        return await run.ticket(lambda: any(other.holds_a_place for other in self._runs.values()), refused)

    async def _barrier(self, id: str, run_id: int, consistent: bool) -> None:
        """Workers that have sent their last shards would not notice a cancellation themselves."""
        await self._scheduler.plugins["shuffle"].barrier(id, run_id, consistent)
        run = self._runs.get(id)
        if consistent and run and run.id == run_id and not run.standing_ticket:
            ending = run.end("memory")
            # A barrier that outlasted its run would be taken for the next run's, by its worker.
            await asyncio.wait([ending, run.dropped], timeout=SEAL_PATIENCE, return_when=asyncio.FIRST_COMPLETED)
            if ending.done() and (cancellation := ending.result()):
                raise cancellation

    def _job_of(self, shuffle_id: str) -> str:
        """A shuffle's ID changes with its input, so what recurs is its place among the scheduler's shuffles."""
        if not self._job or len(self._numbers) == MAX_JOBS:
            return ""
        return f"dask/{self._job}/shuffle-{self._numbers.setdefault(shuffle_id, len(self._numbers))}"

    def transition(self, key: Any, start: str, finish: str, *args: Any, **kwargs: Any) -> None:
        if finish in ("memory", "released", "erred", "forgotten") and (shuffle_id := id_from_key(key)):
            # Only `_barrier` gives the word, and has done so by now if it was this run that passed.
            self._end(shuffle_id, "finished by another run" if finish == "memory" else finish)

    def _end(self, shuffle_id: str, outcome: str) -> None:
        if run := self._runs.pop(shuffle_id, None):
            run.dropped.set_result(None)
            for refused in False, True:
                if question := self._questions.pop((shuffle_id, run.id, refused), None):
                    question.cancel()
            ending = run.end(outcome)
            self._endings.add(ending)
            ending.add_done_callback(self._endings.discard)

    def restart(self, scheduler: Scheduler) -> None:
        for shuffle_id in list(self._runs):
            self._end(shuffle_id, "stopped with its scheduler")

    async def close(self) -> None:
        self.restart(self._scheduler)
        if self._endings:
            await asyncio.wait(self._endings, timeout=RESTART_PATIENCE)

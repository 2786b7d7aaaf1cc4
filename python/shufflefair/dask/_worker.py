"""A worker's part: each run of a shuffle sends its shards on connections of its own, which belong to its coflow."""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Awaitable, Callable
from typing import Any

from distributed import Worker, WorkerPlugin
from distributed.comm import Comm, connect, get_address_host_port, unparse_host_port
from distributed.core import PooledRPCCall
from distributed.shuffle._exceptions import ShuffleClosedError

from .._agent import RESTART_PATIENCE, Agent, Error
from ._patience import ENDING_THREADS, off_the_loop, patiently
from ._receipts import answer_only_what_is_stored
from ._room import Room, most_connections
from ._tunnel import Tunnel

# An unused connection is closed after so many seconds. Another worker may be waiting for its place among the host's claims or tunnels.
IDLE_SECONDS = 2.0
# The pause between two questions about a ticket doubles up to so many seconds.
LONGEST_PAUSE = 1.0


class Senders(WorkerPlugin):
    async def setup(self, worker: Worker) -> None:
        ip, port = get_address_host_port(worker.address)
        try:
            agent = Agent(None)
            hello = await patiently(functools.partial(agent.call, "/v1/hello", {"host": ip, "port": port}), RESTART_PATIENCE)
        except Error as error:  # Dask would only log it, and run this worker's shuffles unscheduled.
            worker.loop.add_callback(_stop, worker, f"shufflefair: {error}")
            raise
        in_place = hello["in_place"]["enabled"] and not hello["encrypt_payload"]
        runs = worker.plugins["shuffle"].shuffle_runs
        refresh = runs._refresh
        room = Room(most_connections())

        async def refresh_and_schedule(*args: Any, **which: Any) -> Any:
            run = await refresh(*args, **which)
            if run.rpc is worker.rpc:
                run.rpc = pool = Pool(worker, agent, room, {"shuffle_id": run.id, "run_id": run.run_id}, in_place)
                run.inputs_done = pool.closing_after(run.inputs_done)
                run.close = pool.closing_after(run.close, abandon=True)
                answer_only_what_is_stored(run)
            return run

        runs._refresh = refresh_and_schedule


async def _stop(worker: Worker, reason: str) -> None:
    await worker  # Until it has started, its nanny does not answer, so closing it would hang.
    await worker.close(reason=reason)


class Pool:
    """Stands in for the worker's ConnectionPool in one run."""

    def __init__(self, worker: Worker, agent: Agent, room: Room, run: dict[str, Any], in_place: bool) -> None:
        self._worker = worker
        self._agent = agent
        self._room = room
        self._run = run
        self._may_claim = in_place
        self._ticket: str | None = None
        self._idle: dict[Comm, str] = {}  # with its peer's address, the oldest first
        self._tunnels: dict[Comm, Tunnel] = {}
        self._expiries: dict[Comm, asyncio.TimerHandle] = {}  # of the idle ones
        self._asking = asyncio.Lock()  # One send asks for the ticket, and the others wait for that one.
        self._failure: Exception | None = None  # of the latest question that has failed, which those who waited for it share
        self._opening: set[asyncio.Future[Comm]] = set()
        self._not_in_place: set[str] = set()
        self._closed = False

    def __call__(self, address: str) -> PooledRPCCall:
        stock = self._worker.rpc
        return stock(address) if address == self._worker.address else PooledRPCCall(address, self, stock.serializers, stock.deserializers)

    async def connect(self, address: str) -> Comm:
        for comm in [comm for comm, peer in self._idle.items() if peer == address]:
            self._take(comm)
            if not comm.closed():
                return comm
            self._discard(comm)
        opening = asyncio.ensure_future(self._open_with_a_good_ticket(address))
        self._opening.add(opening)
        try:
            await asyncio.wait([opening])
        except asyncio.CancelledError:
            if not opening.cancel() and not opening.cancelled() and not opening.exception():
                self._discard(opening.result())
            raise
        finally:
            self._opening.remove(opening)
        if opening.cancelled():
            raise self._over()
        return opening.result()

    def _over(self) -> ShuffleClosedError:
        return ShuffleClosedError(f"shuffle {self._run['shuffle_id']} is over")

    async def _open_with_a_good_ticket(self, address: str) -> Comm:
        tried = await self._ticket_other_than(None)
        try:
            return await self._open_in_the_room(address)
        except Error as error:
            if error.code not in ("bad_token", "coflow_closed"):  # A standing ticket ends with its token, and another with its coflow.
                raise
        await self._ticket_other_than(tried)
        return await self._open_in_the_room(address)

    async def _ticket_other_than(self, refused: str | None) -> str:
        """The scheduler may give the refused one again, if its coflow was cancelled."""
        earlier = self._failure
        async with self._asking:
            if self._failure and self._failure is not earlier:
                raise self._failure
            if self._ticket == refused:
                try:
                    self._ticket = await self._ask_for_ticket(refused is not None)
                except Exception as error:
                    self._failure = error
                    raise
            if self._ticket is None:
                raise self._over()
            return self._ticket

    async def _ask_for_ticket(self, refused: bool) -> str | None:
        pause = 0.01
        while True:
            async with self._room.questions:
                ticket: str | None = await self._worker.scheduler.shufflefair_ticket(**self._run, refused=refused)
            if ticket != "":
                return ticket
            await asyncio.sleep(pause)
            pause = min(2 * pause, LONGEST_PAUSE)

    async def _open_in_the_room(self, address: str) -> Comm:
        await self._room.enter()
        try:
            return await self._open(address)
        except BaseException:
            self._room.leave()
            raise

    async def _open(self, address: str) -> Comm:
        if self._may_claim and address not in self._not_in_place:
            try:
                return await self._in_place(address)
            except Error as error:
                if error.code != "not_in_place":
                    raise
                self._not_in_place.add(address)
        return await self._through_tunnel(address)

    async def _dial(self, address: str) -> Comm:
        stock = self._worker.rpc
        comm = await connect(address, timeout=stock.timeout, deserialize=stock.deserialize, **stock.connection_args)
        comm.allow_offload = stock.allow_offload
        return comm

    async def _in_place(self, address: str) -> Comm:
        comm = await self._dial(address)
        try:
            ends = comm.stream.socket
            claim = {
                "ticket": self._ticket,
                "local": unparse_host_port(*ends.getsockname()[:2]),
                "remote": unparse_host_port(*ends.getpeername()[:2]),
                "host": get_address_host_port(address)[0],
            }
            await patiently(functools.partial(self._agent.call, "/v1/claim", claim))
        except BaseException as error:
            if isinstance(error, Error) and error.code == "same_host":
                return comm
            was_closed = comm.closed()
            comm.abort()
            if was_closed and isinstance(error, Exception):  # Dask sends again after this kind of error.
                raise ConnectionResetError(f"the connection to {address} broke before it was claimed") from error
            raise
        return comm

    async def _through_tunnel(self, address: str) -> Comm:
        host, port = get_address_host_port(address)
        tunnel = await patiently(functools.partial(Tunnel, self._agent, {"ticket": self._ticket, "host": host, "port": port}))
        comm = await tunnel.dial(address, self._worker.rpc)
        comm.allow_offload = self._worker.rpc.allow_offload
        self._tunnels[comm] = tunnel
        return comm

    def reuse(self, address: str, comm: Comm) -> None:
        if self._closed or comm.closed():
            self._discard(comm)
            return
        self._idle[comm] = address
        self._expiries[comm] = asyncio.get_running_loop().call_later(IDLE_SECONDS, self._discard, comm)
        self._room.rest(comm, functools.partial(self._discard, comm))

    def _take(self, comm: Comm) -> None:
        self._idle.pop(comm, None)
        self._room.wake(comm)
        if expiry := self._expiries.pop(comm, None):
            expiry.cancel()

    def _discard(self, comm: Comm) -> None:
        """Closes a connection that is not in use, so each of its requests has been answered or has failed."""
        self._take(comm)
        comm.abort()
        if tunnel := self._tunnels.pop(comm, None):  # It has a file until then.
            off_the_loop(tunnel.await_end, ENDING_THREADS).add_done_callback(lambda _: self._room.leave())
        else:
            self._room.leave()

    def closing_after(self, step: Callable[[], Awaitable[None]], abandon: bool = False) -> Callable[[], Awaitable[None]]:
        """Connections that outlast their coflow hold places on their hosts, and the run lives on until its output has been read.

        With `abandon`, the step does not wait for those that are being opened, as to a worker that has died.
        """

        async def step_and_close() -> None:
            for opening in self._opening if abandon else ():
                opening.cancel()
            try:
                await step()
            finally:
                self._closed = True
                for comm in list(self._idle):
                    self._discard(comm)

        return step_and_close

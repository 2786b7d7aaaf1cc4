"""The connector for Dask at the cluster's limits, with a mock agent. `make test-engines` runs these, since they need Dask."""

import asyncio
import itertools
import threading
import unittest
from unittest import mock

from shufflefair import Error
from shufflefair.dask import _patience, _scheduler, _tunnel, _worker
from shufflefair.dask._room import Room


class Limits(unittest.IsolatedAsyncioTestCase):
    @mock.patch.object(_scheduler, "SIBLING_PATIENCE", 0.05, create=True)
    async def test_a_shuffle_does_not_wait_for_a_place_that_its_sibling_holds(self):
        """QC9."""

        def agent(path, body):
            if path == "/v1/hello":
                return {"standing_ticket": "standing"}
            if "/first." not in body["name"]:
                raise Error("not_admitted", "the tenant has one place")
            return {"id": 1, "ticket": "own"}

        scheduler = mock.MagicMock(id="scheduler")
        scheduler.plugins["shuffle"].active_shuffles.get().run_id = 1
        coflows = _scheduler.Coflows(scheduler)
        coflows._client = mock.Mock(_call_once=agent)
        second = asyncio.ensure_future(coflows._ticket("second", 1))
        await asyncio.wait([second], timeout=0.3)
        self.assertFalse(second.done(), "with no sibling, it must wait for its turn")
        self.assertEqual(await coflows._ticket("first", 1), "own")
        self.assertEqual(await asyncio.wait_for(second, 30), "standing")

    @mock.patch.object(_scheduler, "SIBLING_PATIENCE", 0.05)
    async def test_a_refused_standing_ticket_is_replaced(self):
        """VD4. Two workers wait at once, and each greeting gives another text."""
        token, serials = "revoked", itertools.count()

        def agent(path, body):
            if path != "/v1/hello":
                raise Error("not_admitted", "the tenant has one place")
            return {"standing_ticket": f"{token} {next(serials)}"}

        def tunnel(agent, request):
            if not request["ticket"].startswith("good"):
                raise Error("bad_token", "get another standing ticket")
            return mock.AsyncMock()

        scheduler = mock.MagicMock(id="scheduler")
        scheduler.plugins["shuffle"].active_shuffles.get().run_id = 1
        coflows = _scheduler.Coflows(scheduler)
        coflows._client, coflows._runs["sibling"] = mock.Mock(_call_once=agent), mock.Mock(holds_a_place=True)
        worker = mock.Mock(scheduler=mock.Mock(shufflefair_ticket=coflows._ticket))
        run = {"shuffle_id": "second", "run_id": 1}
        earlier = await asyncio.gather(coflows._ticket(**run), coflows._ticket(**run))
        token = "good"
        for ticket in sorted(earlier, key=coflows._runs["second"].standing_ticket.__eq__):
            pool = _worker.Pool(worker, mock.Mock(), Room(8), run, in_place=False)
            pool._ticket = ticket
            with mock.patch.object(_worker, "Tunnel", tunnel):
                self.assertIn(await pool.connect("tcp://h1:7100"), pool._tunnels)

    @mock.patch.object(_scheduler, "KEEP_ALIVE_SECONDS", 0.01, create=True)
    async def test_a_scheduler_keeps_its_coflow_alive(self):
        """U19."""
        calls, loop = asyncio.Queue(), asyncio.get_running_loop()

        def agent(path, body):
            loop.call_soon_threadsafe(calls.put_nowait, path)
            if path.startswith("/v1/wait"):
                raise Error("no_coordinator", "an outage")
            return {"id": 1, "ticket": "own"}

        run = _scheduler.Run(mock.Mock(_call_once=agent), 1, "name", "", "normal")
        self.assertIn("kept_alive_ms=600000", await calls.get())
        for _ in range(3):
            self.assertEqual(await asyncio.wait_for(calls.get(), 30), "/v1/wait?keep_alive=true")
        await run.end("memory")

    @mock.patch.object(_scheduler, "KEEP_ALIVE_SECONDS", 0.01)
    async def test_a_run_outlives_its_coflow_unless_that_was_cancelled(self):
        """GF5."""
        for state, forgotten in itertools.product(("failed", "cancelled"), (False, True)):
            with self.subTest(state=state, forgotten=forgotten):
                self.assertEqual(await self.tickets_tried(state, forgotten), ["own", "standing" if state == "failed" else "own"])

    @mock.patch.object(_scheduler, "KEEP_ALIVE_SECONDS", 0.01)
    async def test_a_coflow_that_was_forgotten_unheard_stops_its_shuffle(self):
        """QJ3. The scheduler may have been cut off for longer than the idle time-out."""
        for idle_ms in _scheduler.KEPT_ALIVE_MS, 1:
            with mock.patch.object(_scheduler, "KEPT_ALIVE_MS", idle_ms):
                self.assertEqual(await self.tickets_tried(None, True), ["own", "own"])

    async def scheduled(self, agent):
        """Returns a scheduler's plugin that has given out a ticket for run 1 of a shuffle."""
        scheduler = mock.MagicMock(id="scheduler")
        stock = scheduler.plugins["shuffle"]
        stock.barrier, stock.active_shuffles.get().run_id = mock.AsyncMock(), 1
        coflows = _scheduler.Coflows(scheduler)
        coflows._client = mock.Mock(_call_once=agent)
        await coflows._ticket("shuffle", 1)
        return coflows

    @mock.patch.object(_scheduler, "SEAL_PATIENCE", 3600)
    async def test_a_coflow_that_was_forgotten_unheard_fails_its_barrier(self):
        """QJ3. Its workers have sent their last shards, and ask for no ticket."""

        def agent(path, body):
            if not path.startswith("/v1/register"):
                raise Error("coflow_closed", "there is no such coflow")
            return {"id": 1, "ticket": "own"}

        with self.assertRaisesRegex(Error, "forgotten"):
            await (await self.scheduled(agent))._barrier("shuffle", 1, consistent=True)

    async def test_only_a_runs_own_barrier_gives_the_word(self):
        for run_id, consistent, want in (1, True, "/v1/seal"), (1, False, "/v1/cancel"), (2, True, "/v1/cancel"):
            agent = mock.Mock(return_value={"id": 1, "ticket": "own"})
            coflows = await self.scheduled(agent)
            await coflows._barrier("shuffle", run_id, consistent)
            coflows.transition(_scheduler.barrier_key("shuffle"), "processing", "memory")
            await coflows.close()
            ((path, body),) = [call.args for call in agent.call_args_list[1:]]
            self.assertEqual((path, body.get("received", False)), (want, want == "/v1/seal"))

    async def tickets_tried(self, state, forgotten):
        looks, tried = [], []

        def agent(path, body):
            if path.startswith("/v1/wait"):
                looks.append(path)
                if state is None or (forgotten and len(looks) > 1):
                    raise Error("coflow_closed", "there is no such coflow")
            return {"id": 1, "ticket": "own", "standing_ticket": "standing", "state": state}

        def tunnel(agent, request):
            tried.append(request["ticket"])
            raise Error("coflow_closed", "it has ended")

        run = _scheduler.Run(mock.Mock(_call_once=agent), 1, "name", "", "normal")
        while len(looks) < 2:
            await asyncio.sleep(0.01)
        worker = mock.Mock()
        worker.scheduler.shufflefair_ticket = lambda refused=False: run.ticket(lambda: False, refused)
        with mock.patch.object(_worker, "Tunnel", tunnel), self.assertRaises(Error):
            await _worker.Pool(worker, mock.Mock(), Room(8), {}, in_place=False).connect("tcp://h1:7100")
        await run.end("released")
        return tried

    @mock.patch.object(_scheduler, "SEAL_PATIENCE", 3600)
    async def test_a_barrier_does_not_outlast_its_run(self):
        """EE3. No leader answers the seal."""
        coflows = await self.scheduled(lambda path, body: {"id": 1, "ticket": "own"})
        with mock.patch.object(_scheduler.Run, "_seal", lambda run, coflow: asyncio.Future()):
            barrier = asyncio.ensure_future(coflows._barrier("shuffle", 1, consistent=True))
            await asyncio.wait([barrier], timeout=0.1)
            self.assertFalse(barrier.done())
            coflows.transition(_scheduler.barrier_key("shuffle"), "processing", "released")
            await asyncio.wait_for(barrier, 30)

    async def test_a_shuffle_outlasts_its_time_in_the_queue(self):
        """EE6."""

        def agent(path, body):
            if body["name"] != "name+2":
                raise Error("coflow_closed", "register under a new name")
            return {"id": 1, "ticket": "own"}

        self.assertEqual(await _scheduler.Run(mock.Mock(_call_once=agent), 1, "name", "", "normal").ticket(lambda: False, False), "own")

    async def test_a_tunnel_that_closes_before_tls_starts_counts_as_reset(self):
        """EE4."""
        agent = mock.Mock(**{"open.return_value.next.return_value": {"host": "127.0.0.1", "port": 1}})
        backend = mock.Mock(**{"get_connector.return_value.connect": mock.AsyncMock(side_effect=ValueError("IOStream is not idle; cannot convert to SSL"))})
        with mock.patch.object(_tunnel, "get_backend", return_value=backend), self.assertRaises(ConnectionResetError):
            await _tunnel.Tunnel(agent, {}).dial("tls://h1:7100", mock.Mock(connection_args={}))

    @mock.patch.object(_worker, "IDLE_SECONDS", 0.05, create=True)
    async def test_only_an_idle_tunnel_gives_its_place_up(self):
        """QC10."""
        pool, closed = _worker.Pool(mock.Mock(), mock.Mock(), Room(8), {}, in_place=False), asyncio.Event()
        comm = mock.Mock(closed=closed.is_set, abort=closed.set)
        pool._tunnels[comm] = mock.Mock()
        pool.reuse("peer", comm)
        self.assertIs(await pool.connect("peer"), comm)
        await asyncio.sleep(0.3)
        self.assertFalse(closed.is_set())
        pool.reuse("peer", comm)
        await asyncio.wait_for(closed.wait(), 30)

    def pools(self, count, room, ticket):
        """Returns runs of one worker whose connections in place open at once, and the set of those that are open."""
        opened = set()

        async def in_place(address):
            comm = mock.Mock(closed=lambda: comm not in opened, abort=lambda: opened.discard(comm))
            opened.add(comm)
            return comm

        worker = mock.Mock(scheduler=mock.Mock(shufflefair_ticket=ticket))
        pools = [_worker.Pool(worker, mock.Mock(), room, {"shuffle_id": f"s{i}", "run_id": 1}, in_place=True) for i in range(count)]
        for pool in pools:
            pool._in_place = in_place
        return pools, opened

    @mock.patch.object(_worker, "IDLE_SECONDS", 3600)
    async def test_all_runs_share_one_bound_and_idle_connections_give_way(self):
        """ZE2."""
        pools, opened = self.pools(100, Room(8), mock.AsyncMock(return_value="own"))
        most = 0

        async def send(pool, peer):
            nonlocal most
            comm = await pool.connect(peer)
            most = max(most, len(opened))
            await asyncio.sleep(0)
            self.assertFalse(comm.closed())
            pool.reuse(peer, comm)

        for _ in range(2):
            await asyncio.wait_for(asyncio.gather(*(send(pool, f"h{peer}") for pool in pools for peer in range(4))), 60)
        self.assertEqual(most, 8)

    @mock.patch.object(_worker, "IDLE_SECONDS", 0.05)
    async def test_an_idle_claim_gives_its_place_up(self):
        """ZE1."""
        (pool,), opened = self.pools(1, Room(8), mock.AsyncMock(return_value="own"))
        pool.reuse("peer", await pool.connect("peer"))
        await asyncio.sleep(0.1)
        self.assertFalse(opened)

    async def test_runs_that_wait_for_admission_hold_few_of_dasks_connections(self):
        """ZE6."""
        admitted, asking, most = False, 0, 0

        def agent(path, body):
            if not admitted:
                raise Error("not_admitted", "the tenant has one place")
            return {"id": 1, "ticket": "own"}

        scheduler = mock.MagicMock(id="scheduler")
        scheduler.plugins["shuffle"].active_shuffles.get().run_id = 1
        coflows = _scheduler.Coflows(scheduler)
        coflows._client = mock.Mock(_call_once=agent)

        async def ticket(**question):
            nonlocal asking, most
            asking += 1
            most = max(most, asking)
            try:
                return await coflows._ticket_if_ready(**question)
            finally:
                asking -= 1

        pools, opened = self.pools(50, Room(512), ticket)
        sends = asyncio.gather(*(pool.connect(f"h{peer}") for pool in pools for peer in range(8)))
        while len(coflows._runs) < 50:
            await asyncio.sleep(0.01)
        admitted = True
        await asyncio.wait_for(sends, 60)
        self.assertEqual((len(opened), most), (400, 16))

    async def test_a_queued_coflow_leaves_with_its_scheduler(self):
        """ZE8."""
        calls = []

        def agent(path, body):
            calls.append((path, body.get("name")))
            if path != "/v1/cancel":
                raise Error("not_admitted", "the tenant has one place")

        run = _scheduler.Run(mock.Mock(_call_once=agent), 1, "name", "", "normal")
        while not calls:
            await asyncio.sleep(0.01)
        await asyncio.wait_for(run.end("stopped with its scheduler"), 30)
        self.assertEqual(calls[-1], ("/v1/cancel", "name"))

    async def test_a_run_that_closes_does_not_wait_for_a_dead_peer(self):
        """YE2."""
        (pool,), _ = self.pools(1, Room(1), mock.AsyncMock(return_value="own"))
        dialling = asyncio.Event()

        async def dial(address):
            dialling.set()
            await asyncio.Future()

        pool._in_place = dial
        send = asyncio.ensure_future(pool.connect("dead"))
        await dialling.wait()
        await asyncio.wait_for(pool.closing_after(lambda: asyncio.wait([send]), abandon=True)(), 30)
        self.assertRegex(str(send.exception()), "is over")
        await asyncio.wait_for(pool._room.enter(), 30)


if __name__ == "__main__":
    unittest.main()


class Outage(unittest.IsolatedAsyncioTestCase):
    async def test_a_first_seal_does_not_wait_for_the_repeats_of_others(self):
        """XB3. The next registration needs the slot that this seal frees."""
        release = threading.Event()
        self.addCleanup(release.set)
        for _ in range(100):
            _patience.ENDING_THREADS.submit(release.wait)
        self.assertEqual(await asyncio.wait_for(_patience.patiently(lambda: "sealed", threads=_patience.ENDING_THREADS), 30), "sealed")

    async def test_sends_share_a_failed_question(self):
        """XB1. Each question takes the whole of the patience."""
        questions = 0

        async def refuse(**_):
            nonlocal questions
            questions += 1
            await asyncio.sleep(0.01)
            raise Error("bad_token", "it is unknown")

        pool = _worker.Pool(mock.Mock(scheduler=mock.Mock(shufflefair_ticket=refuse)), mock.Mock(), Room(8), {}, in_place=False)
        errors = await asyncio.gather(*(pool.connect("tcp://h1:7100") for _ in range(5)), return_exceptions=True)
        self.assertEqual(([error.code for error in errors], questions), (["bad_token"] * 5, 1))

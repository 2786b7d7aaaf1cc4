"""For each line "MEGABYTES [fail|slow|held|skewed]", shuffles so much, and prints a checksum of each partition. It knows nothing of the connector."""

import asyncio
import os
import sys
import time
from pathlib import Path
from typing import Any

import dask.dataframe
import distributed
import numpy
import pandas

PARTITIONS = 12


def store_slowly(dask_worker: Any) -> None:
    """From now on, the worker takes long over the shards of other workers' partitions, as a busy one would."""
    from distributed.shuffle._shuffle import DataFrameShuffleRun

    offload = DataFrameShuffleRun.offload

    async def offload_late(run: Any, work: Any, shards: Any) -> Any:
        if shards[0][0] not in dask_worker.own_partitions:
            await asyncio.sleep(30)
        return await offload(run, work, shards)

    dask_worker.own_partitions = set()
    DataFrameShuffleRun.offload = offload_late


def hold_barrier() -> None:
    """Once it has sent its last shard, the worker notes that in the directory "held", and waits for as long as that exists."""
    from distributed.shuffle._core import ShuffleRun

    inputs_done, held = ShuffleRun.inputs_done, Path(os.environ["DASK_TEMPORARY_DIRECTORY"], "held")

    async def inputs_done_and_wait(run: Any) -> None:
        await inputs_done(run)
        if held.exists():
            (held / str(os.getpid())).touch()
        while held.exists():
            await asyncio.sleep(0.05)

    ShuffleRun.inputs_done = inputs_done_and_wait


def partition(index: int, megabytes: int, fails: bool, slow: bool = False, skewed: bool = False) -> Any:
    if slow:
        distributed.get_worker().own_partitions.add(index)
    if fails and index == PARTITIONS - 1:
        runs = distributed.get_worker().plugins["shuffle"].shuffle_runs
        while not any(run["comm"]["read"] for run in runs.heartbeat().values()):  # Fail only once shards are moving.
            time.sleep(0.05)
        raise ValueError("the job was told to fail")
    rows = megabytes * 1_000_000 // 80 // PARTITIONS
    frame = pandas.DataFrame(numpy.random.default_rng(index).integers(1 << 62, size=(rows, 10)), columns=list("abcdefghij"))
    return frame.assign(a=frame.a.mask(frame.a % 10 < 7, 0)) if skewed else frame


def checksum(frame: Any) -> Any:
    return pandas.Series([pandas.util.hash_pandas_object(frame, index=False).sum()], dtype="uint64")


if __name__ == "__main__":
    client = distributed.Client(sys.argv[1])
    client.wait_for_workers(3)
    for number, order in enumerate(sys.stdin):
        if slow := "slow" in order:
            client.run(store_slowly)
        if "held" in order:
            client.run(hold_barrier)
        frame = dask.dataframe.from_map(
            partition, range(PARTITIONS), args=[int(order.split()[0]), "fail" in order, slow, "skewed" in order], meta=partition(0, 0, False), label=f"job{number}"
        )
        try:
            sums = frame.shuffle("a", shuffle_method="p2p", force=True).map_partitions(checksum, meta=(None, "uint64")).compute()
            print("RESULT", list(sums), flush=True)
        except Exception as error:  # noqa: BLE001
            print("RESULT failed:", repr(error), repr(error.__cause__), flush=True)

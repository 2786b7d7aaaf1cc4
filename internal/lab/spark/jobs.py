"""A Spark application that knows nothing of shufflefair.

Each line of its input names a job and its arguments, as a JSON array. It answers each with a line of JSON.
"""

import hashlib
import json
import os
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from pyspark import StorageLevel, TaskContext
from pyspark.sql import SparkSession

answers = os.fdopen(os.dup(1), "w")
os.dup2(2, 1)  # the JVM inherits this, and must not write among the answers
spark = SparkSession.builder.getOrCreate()
context = spark.sparkContext


def digest(rows):
    return hashlib.sha256(repr(rows).encode()).hexdigest()[:16]


def table(rows, partitions, salt=0):
    """Rows of about 1 KB that cost little to make."""
    return spark.range(0, rows, 1, partitions).selectExpr(
        "id", f"xxhash64(id, {salt}) as key", "repeat(md5(string(id)), 30) as payload"
    )


def aggregate(rows, partitions):
    groups = table(rows, partitions).groupBy("key").agg({"payload": "max"}).toDF("key", "payload")
    return digest(groups.selectExpr("count(*)", "sum(crc32(payload))", "bit_xor(key)").collect())


def sort(rows, partitions):
    """The digest covers every row, and that each partition is in order and after the last."""
    ordered = table(rows, partitions).orderBy("key")
    placed = ordered.selectExpr("key", "crc32(payload) as crc", "monotonically_increasing_id() as place")
    ranked = placed.selectExpr("crc", "row_number() over (order by place) as rank")
    return digest(ranked.selectExpr("count(*)", "sum(crc * rank % 1000003)").collect())


def skewed_join(rows, partitions):
    facts = table(rows, partitions).selectExpr("if(id % 10 < 7, 0, id) as id", "payload")
    names = table(rows, partitions, salt=1).selectExpr("id", "key")
    totals = facts.join(names.hint("merge"), "id").selectExpr("count(*)", "sum(crc32(payload))", "sum(key % 1000)")
    rows = totals.collect()
    return digest(rows) + (" split" if "skew=true" in totals._jdf.queryExecution().toString() else "")


def python(rows, partitions):
    """Python on both sides of two shuffles. One task fails once, and one dawdles until it is speculated."""

    def misbehave(index, pairs):
        first = next(pairs)
        if TaskContext.get().attemptNumber() == 0:
            if index == 0:
                raise RuntimeError("a task fails on purpose, in the middle of its input")
            if index == 1:
                time.sleep(60)
        yield first
        yield from pairs

    pairs = context.range(rows, numSlices=partitions).map(lambda i: (i % 5000, hashlib.shake_128(b"%d" % i).digest(500)))
    groups = pairs.groupByKey(partitions).mapPartitionsWithIndex(lambda i, it: misbehave(i, iter(it)))
    sums = groups.map(lambda kv: (kv[0] % 100, sum(sum(v) for v in kv[1]))).reduceByKey(lambda a, b: a + b)
    return digest(sorted(sums.collect()))


def doomed(rows, partitions):
    """Every task of the second stage reads all its blocks, and then fails."""

    def fail(pairs):
        raise RuntimeError(f"a stage fails on purpose, after {len(list(pairs))} rows")

    context.range(rows, numSlices=partitions).map(lambda i: (i, i)).partitionBy(partitions).mapPartitions(fail).count()


def large_sort(rows, partitions):
    table(rows, partitions).orderBy("key").write.format("noop").mode("overwrite").save()


def query(rows, partitions):
    spread = table(rows, partitions).repartition(partitions, "key")
    return digest(spread.selectExpr("sum(crc32(payload))").collect())


def joins(rows, partitions):
    """Sales with their orders, customers and items: three shuffled joins, a grouping and a ranking."""
    for name, count in {"sales": 4 * rows, "orders": rows, "customers": rows // 4, "items": rows // 8}.items():
        spark.range(0, count, 1, partitions).createOrReplaceTempView(name)
    return digest(spark.sql(f"""
        select /*+ merge(o, c, i) */ c.id % 25 as nation, i.id % 10 as kind, count(*) as sold, sum(s.id % 97) as revenue
        from sales s
        join orders o on o.id = s.id div 4
        join customers c on c.id = pmod(xxhash64(o.id), {rows // 4})
        join items i on i.id = pmod(xxhash64(s.id), {rows // 8})
        group by 1, 2 order by revenue desc, nation, kind limit 20""").collect())


def tpcds(number: int, _: int) -> str:
    if not spark.catalog.tableExists("item"):
        for file in os.scandir(spark.conf.get("spark.lab.tables")):
            spark.read.parquet(file.path).createTempView(file.name.removesuffix(".parquet"))
    with open(f"{spark.conf.get('spark.lab.queries')}/q{number}.sql") as text:
        return digest(spark.sql(text.read()).collect())


def large_blocks(rows, partitions):
    """One reducer takes one block from each mapper."""
    return digest(table(rows, partitions).repartition(1).selectExpr("sum(crc32(payload))").collect())


def queries_at_once(rows, partitions):
    with ThreadPoolExecutor(4) as threads:
        return digest(set(threads.map(lambda _: query(rows, partitions), range(4))))


def as_session(rows, partitions):
    """A session of a shared server, which says whose it is."""
    session = spark.newSession()
    session.sql("set spark.shufflefair.tenant=hog")
    session.sql("set spark.shufflefair.user=alice")
    return digest(session.range(0, rows, 1, partitions).repartition(partitions, "id").selectExpr("sum(id)").collect())


def as_session_through_an_rdd(rows: int, partitions: int) -> str:
    """Spark copies no settings into this job, and without adaptive execution it has all three stages."""
    session = spark.newSession()
    for setting in "shufflefair.tenant=hog", "shufflefair.user=bob", "sql.adaptive.enabled=false":
        session.sql(f"set spark.{setting}")
    spread = session.range(0, rows, 1, partitions).repartition(partitions, "id")
    return str(spread.groupBy(spread.id % 1000).count().rdd.count())


def block_manager() -> Any:
    """Py4J would list all of SparkEnv's methods, and some of Spark 4.3's name classes that it does not ship."""
    lang = context._jvm.java.lang
    env, manager = (lang.Class.forName("org.apache.spark." + name) for name in ("SparkEnv", "storage.BlockManager"))
    getter = lang.invoke.MethodHandles.publicLookup().findVirtual(env, "blockManager", lang.invoke.MethodType.methodType(manager))
    return getter.invokeWithArguments([context._jsc.sc().env()])


def fetch_from(port: int, _: int) -> str:
    """Has the driver fetch a block of the test's application from another driver on its host."""
    service = block_manager().blockTransferService()
    return str(service.fetchBlockSync(service.hostName(), port, "driver", "test_shared", None).size())


def store_a_block(*_: int) -> str:
    blocks = block_manager()
    name, of_any_type = context._jvm.org.apache.spark.storage.TestBlockId("shared"), context._jsc.emptyRDD().classTag()
    blocks.putSingle(name, "its own rows", context._getJavaStorageLevel(StorageLevel.MEMORY_ONLY), False, of_any_type)
    return str(blocks.blockTransferService().port())


def broadcast(rows, _):
    shared = context.broadcast(os.urandom(1000 * rows))
    return str(context.parallelize(range(2), 2).barrier().mapPartitions(lambda _: [len(shared.value)]).sum())


def results(rows, _):
    """Collects two large results from blocks that are stored twice, and returns how many copies the first has."""
    stored = context.parallelize(range(2), 2).persist(StorageLevel.MEMORY_ONLY_2)
    stored.map(lambda _: os.urandom(1000 * rows)).collect()
    stored.count()  # The scheduler looks the blocks up at the start of a job.
    return str(context._jsc.sc().getPreferredLocs(stored._jrdd.rdd(), 0).size())


def jam_listeners(*_):
    """From now on, the queue that all listeners of users and plugins share delivers nothing."""
    from pyspark.java_gateway import ensure_callback_server_started

    class Stuck:
        def __getattr__(self, _):
            return lambda *_: time.sleep(3600)

        class Java:
            implements = ["org.apache.spark.scheduler.SparkListenerInterface"]

    ensure_callback_server_started(context._gateway)
    context._jsc.sc().addSparkListener(Stuck())


def overtaking(rows, partitions):
    """A stage that has begun to fetch loses every core to a stage of an older job."""

    def slowly(seconds):
        return lambda pairs: [len(list(pairs)), time.sleep(seconds)][:1]

    spread = context.range(rows, numSlices=partitions).map(lambda i: (i, i))
    few, many = spread.partitionBy(2 * partitions), spread.partitionBy(8 * partitions)
    few.union(many).count()
    late = context.range(1, numSlices=1).mapPartitions(slowly(3)).map(lambda n: (n, n)).partitionBy(1)
    with ThreadPoolExecutor(1) as threads:
        older = threads.submit(few.union(late).count)
        time.sleep(1)
        return f"{many.mapPartitions(slowly(0.5)).sum()} {older.result()}"


def helper_thread(rows, partitions):
    return str(context._jvm.HelperThread.run(context._jsc, rows, partitions))


def keep_shuffle(rows, partitions):
    global kept
    kept = table(rows, partitions).repartition(partitions, "key")._jdf.queryExecution().toRdd()
    return read_shuffle()


def read_shuffle(*_):
    return str(kept.count())


def page(path):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(context.uiWebUrl + path) as answer:
        return json.load(answer)


def executors(count, _):
    """An executor is listed before its plugins have started, so it counts only once it has run a task."""
    while len(page(f"/api/v1/applications/{context.applicationId}/executors")) <= count:  # the driver is listed too
        time.sleep(0.1)
    context.parallelize(range(count), count).barrier().mapPartitions(iter).count()


def stats(*_):
    context._jsc.sc().listenerBus().waitUntilEmpty()
    stages = page(f"/api/v1/applications/{context.applicationId}/stages")
    counters = page("/metrics/json/")["counters"]
    plugin = "io.shufflefair.spark.Plugin."
    return {
        "RemoteBytes": sum(s["shuffleRemoteBytesRead"] for s in stages),
        "StageRetries": sum(s["attemptId"] > 0 or s["status"] == "FAILED" for s in stages),
        "FailedTasks": sum(s["numFailedTasks"] for s in stages),
        "Counters": {name.split(plugin)[1]: c["count"] for name, c in counters.items() if plugin in name},
    }


for line in sys.stdin:
    job, *arguments = json.loads(line)
    began = time.monotonic()
    try:
        answer = {"Value": globals()[job](*arguments), "Seconds": time.monotonic() - began}
    except Exception as failure:
        answer = {"Error": str(failure)[:2000]}
    print(json.dumps(answer), file=answers, flush=True)
spark.stop()

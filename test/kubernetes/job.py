"""Shuffles two million digests, and compares their sum with one that needs no Spark."""

import hashlib
import zlib

from pyspark.sql import SparkSession  # type: ignore[import-not-found]

ROWS = 2_000_000

# Otherwise Spark may run every reducer where most of the input is, and little crosses the network.
spark = SparkSession.builder.config("spark.shuffle.reduceLocality.enabled", "false").getOrCreate()
digests = spark.range(0, ROWS, 1, 12).selectExpr("md5(string(id)) digest")
got = digests.repartition(12, "digest").selectExpr("sum(crc32(digest))").first()[0]
spark.stop()
want = sum(zlib.crc32(hashlib.md5(b"%d" % row).hexdigest().encode()) for row in range(ROWS))
print("The result is right." if got == want else f"The result is {got}, and should be {want}.")

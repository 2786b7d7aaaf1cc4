"""Sockets whose bytes a shufflefair cluster schedules as one coflow.

    with shufflefair.Client().coflow("nightly-42") as c:
        with c.connect("h1", 7337) as s:
            s.sendall(data)
"""

from ._agent import Error
from ._coflow import Client, Coflow

__all__ = ["Client", "Coflow", "Error"]

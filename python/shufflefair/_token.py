"""Finds the token. No error quotes any of it, as that of an HTTP header or a decoder would."""

from __future__ import annotations

import os
import re
from pathlib import Path

from ._agent import Error


def read_token(path: str | os.PathLike[str]) -> str:
    if re.match(r"(sf_|eyJ)[\w-]{16}", os.fspath(path)) and not os.path.exists(path):
        raise Error("bad_token", "the token's file is set to a token: give the name of a file that holds it")
    return token_in(Path(path).read_text(encoding="utf-8-sig", errors="replace"), os.fspath(path))


def token_in(text: str, source: str) -> str:
    words = text.split()
    if not words:
        raise Error("bad_token", f"{source} is empty")
    if re.search(r"[^\s!-~]", text):
        raise Error("bad_token", f"{source} has characters that no token has: save it as UTF-8")
    if len(words) > 1:
        raise Error("bad_token", f"{source} has several lines or words: leave only the token in it")
    return words[0]

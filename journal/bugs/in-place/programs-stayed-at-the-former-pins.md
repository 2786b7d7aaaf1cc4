# OE5, OE6: Programs at the pins' former place held a host at the floor

2027-01-09

**Found by** an independent tester.

**How it showed.** A host joined under another name (OE5), or its whole `[in_place]` table was deleted, with `pins` (OE6). New connections on its listed ports stayed at the floor, and `in-place remove` found nothing.

**Cause.** The place of the pins follows from the name and the file, and nothing remembered the last one.

**Fix.** An agent records it in `agent.sock.pins`. The next one removes the programs there if its own place differs, and so does `in-place remove`. The record names its own path, so an agent on a copy of the directory removes nobody's programs.

**Cost.** The last agent must have been of this release, and have had the same socket. Connections that the former programs held go on unscheduled.

**Test.** `TestNoProgramsStayAtTheFormerPlaceOfThePins`.

# Hosts with no agent

2027-01-10

Status: current

## The problem

Beside one team's reads from an object store, another's four queries took 14 s with or without us, against 2.6 s on an idle network. Nobody was billed for the reads.

## The design

A connection asks only to replace the window that its sender has used, and that window follows its recent use. All connections of one owner wait at the gate as one flow.

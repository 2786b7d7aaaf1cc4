// Package acks keeps an agent's acknowledgements and byte counts for its successor, until a leader has saved them.
//
// They are in a File on disk, which outlives a kill, and a loss of power once it is synced. A Copy in the machine's memory
// outlives a lost disk. Both are series of records that merge in any order (format.go), and all that a record says stays
// true. So neither need be whole or current, and each is written anew from the agent's core when it has grown.
// See journal/decisions/a-count-rises-after-the-end.md.
package acks

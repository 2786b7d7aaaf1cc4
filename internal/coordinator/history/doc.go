// Package history keeps a record of each ended coflow, so that yesterday's slow query can be explained.
//
//	the leader's Scribe --parcels--> its Store <--pulls--> each other member's Store
//
// Records stay out of Raft's log. Each leader writes a stream of its own, and every member copies what it lacks from any other.
// A store knows exactly which spans of which streams it has. Whatever time no span covers is a gap, and every answer lists the
// gaps that concern it. So a failover, a full disk, a damaged file and expiry all come to the same thing.
//
// Nothing that schedules waits for this package. Offer only queues, and no lock that it takes is held over a disk's work.
//
//	record.go    what a record is, and which ones a query matches
//	blame.go     dividing a coflow's wait among the tenants that were ahead
//	scribe.go    which coflows get a record of their own
//	spans.go     sets of spans, and their gaps
//	segment.go   one file, in SQLite: the stored format
//	private.go   keeping the files from other users
//	store.go     the queue, the files, and their limits
//	shares.go    whose records a full store drops
//	search.go    queries
//	indexes.go   which of a file's indexes a query takes
//	recovery.go  which records a new leader makes again
//	amend.go     what to write of a coflow that has changed since its record
//	late.go      joining all that has been written of one coflow
//	members.go   a sum's list of its coflows
//	sum.go       adding records up
//	exchange.go  copying between members
//
// The reasons are in journal/decisions/yesterdays-records.md.
package history

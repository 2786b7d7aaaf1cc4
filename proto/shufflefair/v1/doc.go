// Package apiv1 is the coordinators' API, generated from the .proto files beside it. Package client is the easier way
// to call it from Go.
package apiv1

//go:generate go -C ../.. tool -modfile=../tools/buf.mod buf generate

// MaxRequest is the most bytes that a request may have, which is enough to name 10,000 hosts.
const MaxRequest = 1 << 20

// GenerationHeader carries the generation of an administrator's call, and in a refusal the cluster's. A call that changes the
// cluster is refused if its generation is lower than one that the leader has seen. So a late copy of it undoes nothing.
const GenerationHeader = "Shufflefair-Generation"

// CallHeader carries a random text that all copies of one administrator's call share, so that it takes effect only once.
const CallHeader = "Shufflefair-Call"

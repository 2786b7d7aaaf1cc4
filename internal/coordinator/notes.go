package coordinator

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/note"
)

// formedFacts are what the file of a formedNote holds.
type formedFacts struct {
	Epoch    uint64 `json:"epoch"`
	LoneTerm uint64 `json:"lone_term,omitempty"`
}

// decodeFormed gives no epoch for a damaged note.
func decodeFormed(text []byte) formedFacts {
	const version1 = "This coordinator has been part of a cluster, in epoch %d.\nIt has led that alone, in term %d.\n"
	facts, err := note.Decode[formedFacts](text)
	if err != nil {
		_, _ = fmt.Sscanf(string(text), version1, &facts.Epoch, &facts.LoneTerm) // The second sentence is optional.
	}
	return facts
}

// numbersFacts are what the file of a numbersNote holds.
type numbersFacts struct {
	NextHost   coflow.Host   `json:"next_host"`
	NextTenant coflow.Tenant `json:"next_tenant"`
}

// decodeNumbers gives zeros for a damaged note.
func decodeNumbers(text []byte) numbersFacts {
	const version1 = "Hosts have had numbers below %d, and tenants below %d.\n"
	facts, err := note.Decode[numbersFacts](text)
	if err != nil {
		_, err = fmt.Sscanf(string(text), version1, &facts.NextHost, &facts.NextTenant)
	}
	if err != nil {
		return numbersFacts{}
	}
	return facts
}

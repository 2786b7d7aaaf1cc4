package plan

import "github.com/shufflefair/shufflefair/internal/coflow"

// A Dating says that one ledger of a host is older than a coflow, and than all with higher IDs. A lease tells the agent
// just that, but may never arrive. So the log keeps it too, and later leaders take it as if the agent had reported it.
type Dating struct {
	Host   coflow.Host
	Ledger uint64 // as in a report
	From   coflow.ID
}

// Datings returns what the leader has found out since the last call, unless the agents have shown that they know it.
func (p *Planner) Datings() (news []Dating) {
	for _, h := range p.sortedHosts {
		if from := h.records.from; from != 0 && (h.kept.from == 0 || from < h.kept.from) {
			h.kept.from = from
			news = append(news, Dating{h.id, h.ledger, from})
		}
	}
	return news
}

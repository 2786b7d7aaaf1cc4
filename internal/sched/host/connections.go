package host

import "github.com/shufflefair/shufflefair/internal/coflow"

// Lose says that one of a coflow's connections has ended with bytes untaken, or that its fate is unknown.
func (h *Host) Lose(now coflow.Time, t coflow.Ticket, reason string) {}

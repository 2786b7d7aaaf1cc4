package plan

import (
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// maxEarlyAcks bounds what is kept for one coflow. The registry bounds how many coflows it expects.
const maxEarlyAcks = 4096

// earlyNews is what agents have reported of a coflow whose flows began on a provisional ticket, before its admission.
type earlyNews struct {
	mentions map[coflow.Host]mention // the last of each host
	acks     []wire.Acked
	legacies []legacy
	overflow bool // some acknowledgements or legacies were dropped
}

// earlyNewsOf returns nil for a coflow that is not about to be admitted.
func (b *book) earlyNewsOf(id coflow.ID) *earlyNews {
	if news := b.early[id]; news != nil {
		return news
	}
	if expects := b.planner.config.Expects; expects == nil || b.stateOf(id).Ended() || !expects(id) {
		return nil
	}
	if b.early == nil {
		b.early = map[coflow.ID]*earlyNews{}
	}
	b.early[id] = &earlyNews{mentions: map[coflow.Host]mention{}}
	return b.early[id]
}

func (b *book) keepMention(m mention) {
	if news := b.earlyNewsOf(m.told.Coflow); news != nil {
		told := *m.told
		m.told = &told
		news.mentions[m.number] = m
	}
}

func (b *book) keepLegacy(l legacy) {
	switch news := b.earlyNewsOf(l.Coflow); {
	case news == nil:
	case len(news.legacies) < maxEarlyAcks:
		news.legacies = append(news.legacies, l)
	default:
		news.overflow = true
	}
}

func (b *book) keepAck(ack wire.Acked) {
	switch news := b.earlyNewsOf(ack.Coflow); {
	case news == nil:
	case len(news.acks) < maxEarlyAcks:
		news.acks = append(news.acks, ack)
	default:
		news.overflow = true
	}
}

// catchUp gives a coflow that has just been admitted its early news. If some was dropped, its hosts are asked for all of it again.
func (e *entry) catchUp(now coflow.Time) {
	news := e.book.early[e.ticket.Coflow]
	if news == nil {
		return
	}
	delete(e.book.early, e.ticket.Coflow)
	for _, number := range slices.Sorted(maps.Keys(news.mentions)) {
		if m := news.mentions[number]; m.life == m.host.life {
			e.hear(now, &m)
			m.host.synced = m.host.synced && !news.overflow
		}
	}
	for _, l := range news.legacies {
		e.inherit(l)
	}
	for _, ack := range news.acks {
		e.acknowledge(now, ack)
	}
}

// dropEarlyNews forgets the coflows that will never be admitted, and tells their hosts so that their flows stop.
func (b *book) dropEarlyNews() {
	for _, id := range slices.Sorted(maps.Keys(b.early)) {
		state := b.stateOf(id)
		if !state.Ended() {
			continue
		}
		for _, m := range b.early[id].mentions {
			n := b.notify(m.host, m.number, id)
			n.ended = state
		}
		delete(b.early, id)
	}
}

package registry

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/plan"
)

// A log entry is the version, the time, one of these tags, and the command's fields.
const (
	tagRegister uint8 = iota + 1
	tagSeal
	tagCancel
	tagEnd
	tagCheckpoint
	tagExpire
	tagConfigure
	tagFence
)

// Encode makes a log entry of a command and the time at which to apply it.
func Encode(now coflow.Time, command Command) []byte {
	c := coder{buf: make([]byte, 0, 128)}
	c.version()
	number(&c, &now)
	switch command := command.(type) {
	case Register:
		write(&c, tagRegister, command, (*coder).register)
	case Fence:
		write(&c, tagFence, command, (*coder).fence)
	case Seal:
		write(&c, tagSeal, command, (*coder).sealCommand)
	case Cancel:
		write(&c, tagCancel, command, (*coder).cancel)
	case End:
		write(&c, tagEnd, command, (*coder).end)
	case Checkpoint:
		c.buf = slices.Grow(c.buf, command.size())
		write(&c, tagCheckpoint, command, (*coder).checkpoint)
	case Expire:
		c.buf = append(c.buf, tagExpire)
	case Configure:
		write(&c, tagConfigure, command, (*coder).configure)
	}
	return c.buf
}

// Decode is the inverse of Encode. The command shares no memory with the entry.
func Decode(entry []byte) (now coflow.Time, command Command, err error) {
	c := coder{buf: entry, reading: true}
	var tag uint8
	c.version()
	number(&c, &now)
	switch number(&c, &tag); tag {
	case tagRegister:
		command = read(&c, (*coder).register)
	case tagFence:
		command = read(&c, (*coder).fence)
	case tagSeal:
		command = read(&c, (*coder).sealCommand)
	case tagCancel:
		command = read(&c, (*coder).cancel)
	case tagEnd:
		command = read(&c, (*coder).end)
	case tagCheckpoint:
		command = read(&c, (*coder).checkpoint)
	case tagExpire:
		command = Expire{}
	case tagConfigure:
		command = read(&c, (*coder).configure)
	default:
		c.fail(errMalformed)
	}
	return now, command, c.finish()
}

func write[T any](c *coder, tag uint8, v T, code func(*coder, *T)) {
	number(c, &tag)
	code(c, &v)
}

func read[T any](c *coder, code func(*coder, *T)) (v T) {
	code(c, &v)
	return v
}

func (c *coder) register(r *Register) {
	number(c, &r.Tenant)
	c.text(&r.Name)
	list(c, &r.Hosts, number)
	number(c, &r.Idle)
	c.text(&r.Continues)
	if c.since(2) {
		number(c, &r.Generation)
	}
}

func (c *coder) fence(f *Fence) {
	number(c, &f.Tenant)
	number(c, &f.Generation)
}

func (c *coder) caller(by *Caller) {
	number(c, &by.Tenant)
	c.flag(&by.Admin)
}

func (c *coder) sealCommand(s *Seal) {
	c.caller(&s.By)
	number(c, &s.Coflow)
	c.seal(&s.Seal)
}

func (c *coder) seal(s *coflow.Seal) {
	list(c, &s.Flows, (*coder).flowRange)
	c.flag(&s.Tunnels)
	if c.since(2) {
		list(c, &s.Hosts, number)
	}
}

func (c *coder) flowRange(r *coflow.FlowRange) {
	number(c, &r.First)
	number(c, &r.End)
}

func (c *coder) cancel(x *Cancel) {
	c.caller(&x.By)
	number(c, &x.Coflow)
	c.text(&x.Reason)
}

func (c *coder) end(endings *End) {
	list(c, endings, func(c *coder, e *plan.Ending) {
		number(c, &e.Coflow)
		number(c, &e.State)
		c.text(&e.Reason)
		number(c, &e.Service)
		number(c, &e.Busiest)
	})
}

// size is a guess, to spare a long entry from growing by steps.
func (saved Checkpoint) size() (bytes int) {
	for _, p := range saved {
		bytes += 8 + 18*len(p.Counts) + 4*len(p.Acked)
	}
	return bytes
}

func (c *coder) checkpoint(saved *Checkpoint) { list(c, saved, (*coder).progress) }

func (c *coder) progress(p *plan.Progress) {
	number(c, &p.Coflow)
	list(c, &p.Counts, func(c *coder, count *plan.Count) {
		number(c, &count.Host)
		number(c, &count.Incarnation)
		number(c, &count.Bytes)
	})
	list(c, &p.Acked, (*coder).flowRange)
	if c.since(2) {
		list(c, &p.Retries, func(c *coder, r *plan.Retry) {
			number(c, &r.Flow)
			number(c, &r.Begun)
			number(c, &r.Over)
		})
	}
}

func (c *coder) configure(x *Configure) {
	number(c, &x.Revision)
	number(c, &x.Epoch)
	optional(c, &x.Settings, (*coder).settings)
	optional(c, &x.Limits, (*coder).limits)
	list(c, &x.Admins, (*coder).token)
	optional(c, &x.Invited, (*coder).invitations)
	optional(c, &x.Added, (*coder).members)
	list(c, &x.Tenants, (*coder).tenant)
	list(c, &x.Hosts, (*coder).host)
	list(c, &x.RemoveTenants, number)
	list(c, &x.RemoveHosts, number)
}

func (c *coder) settings(s *coflow.Settings) {
	number(c, &s.Policy)
	number(c, &s.Variant)
	fraction(c, &s.Slice)
	fraction(c, &s.Scale)
	number(c, &s.Lease)
}

func (c *coder) limits(l *Limits) {
	number(c, &l.Active)
	number(c, &l.TenantActive)
	number(c, &l.TenantQueued)
	number(c, &l.Retained)
	number(c, &l.QueueFor)
	number(c, &l.IdleFor)
	number(c, &l.RetainFor)
}

func (c *coder) tenant(t *Tenant) {
	number(c, &t.ID)
	c.text(&t.Name)
	fraction(c, &t.Weight)
	number(c, &t.MaxActive)
	number(c, &t.MaxQueued)
	list(c, &t.Tokens, (*coder).token)
}

func (c *coder) host(h *Host) {
	number(c, &h.ID)
	c.text(&h.Name)
	c.text(&h.Address)
	fraction(c, &h.Capacity)
	c.flag(&h.Draining)
	c.token(&h.JoinKey)
}

func (c *coder) invitations(all *[]Invitation) {
	list(c, all, func(c *coder, i *Invitation) {
		c.token(&i.Token)
		c.text(&i.Host)
		number(c, &i.Expires)
	})
}

func (c *coder) members(all *[]Member) {
	list(c, all, func(c *coder, m *Member) {
		c.text(&m.Name)
		c.text(&m.Agents)
	})
}

package homes

// A signal is an event that happens once. The service's lock guards it.
type signal struct {
	raised  bool
	closing chan struct{}
	then    func()
}

func (s *signal) raise() {
	if s.closing != nil && !s.raised {
		close(s.closing)
	}
	s.raised = true
	s.after(nil)
}

// after has then called once the signal is raised. Only one call can wait, so the one before is released early.
func (s *signal) after(then func()) {
	if s.then != nil {
		s.then()
	}
	s.then = then
	if s.raised && then != nil {
		s.after(nil)
	}
}

// channel returns one that is closed once the signal is raised.
func (s *signal) channel() <-chan struct{} {
	if s.closing == nil {
		s.closing = make(chan struct{})
		if s.raised {
			close(s.closing)
		}
	}
	return s.closing
}

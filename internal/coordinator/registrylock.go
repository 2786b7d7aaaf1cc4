package coordinator

// A sync.RWMutex hands itself to every waiting reader, and the log would then stand still until the last of them had found a
// processor. So a reader first waits for a write's end outside the lock.

// readerPatience is how many writes a reader lets pass before it takes its place in the lock's queue.
const readerPatience = 2

// lock gives the caller the registry alone.
func (m *stateMachine) lock() (unlock func()) {
	m.changing.Lock()
	admitReaders := m.excludeReaders()
	return func() {
		admitReaders()
		m.changing.Unlock()
	}
}

// excludeReaders is for a caller that holds m.changing.
func (m *stateMachine) excludeReaders() (admit func()) {
	written := make(chan struct{})
	m.written.Store(&written)
	m.mu.Lock()
	return func() {
		m.mu.Unlock()
		close(written)
	}
}

func (m *stateMachine) lockForReading() {
	for range readerPatience {
		if m.mu.TryRLock() {
			return
		}
		if written := m.written.Load(); written != nil {
			<-*written
		}
	}
	m.mu.RLock()
}

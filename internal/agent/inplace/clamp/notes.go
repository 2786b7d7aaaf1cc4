package clamp

import (
	"bytes"
	"fmt"
)

// A note is some text that the kernel keeps for the process that inherits the connections. Its user picks its key.

// SetNote adds or replaces a note.
func (k *Kernel) SetNote(key uint32, text []byte) error {
	var n note
	if copy(n[:], text) < len(text) {
		return fmt.Errorf("a note of %d bytes is too long", len(text))
	}
	return k.loaded.Maps["notes"].Put(key, n[:])
}

// DeleteNote removes a note, if there is one.
func (k *Kernel) DeleteNote(key uint32) { _ = k.loaded.Maps["notes"].Delete(key) }

// Notes returns all notes by their keys.
func (k *Kernel) Notes() map[uint32][]byte {
	notes := map[uint32][]byte{}
	var key uint32
	var text []byte
	for entries := k.loaded.Maps["notes"].Iterate(); entries.Next(&key, &text); {
		notes[key] = bytes.Clone(bytes.TrimRight(text, "\x00"))
	}
	return notes
}

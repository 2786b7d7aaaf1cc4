package clamp

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

// A note is some text that the kernel keeps for the process that inherits the connections. Its user picks its key.

// identityKey is the key of the one note that is not a user's.
const identityKey = 0

// Identity returns a number other than 0, which is the same for every process that inherits these notes, and no other.
func (k *Kernel) Identity() uint64 {
	var text []byte
	if k.loaded.Maps["notes"].Lookup(uint32(identityKey), &text) == nil {
		return binary.LittleEndian.Uint64(text)
	}
	identity := rand.Uint64() | 1
	_ = k.SetNote(identityKey, binary.LittleEndian.AppendUint64(nil, identity)) // The next process would then only trust less.
	return identity
}

// SetNote adds or replaces a note.
func (k *Kernel) SetNote(key uint32, text []byte) error {
	n := make([]byte, k.loaded.Maps["notes"].ValueSize())
	if copy(n, text) < len(text) {
		return fmt.Errorf("a note of %d bytes is too long", len(text))
	}
	return put(k.loaded.Maps["notes"], key, &n[0])
}

// DeleteNote removes a note, if there is one.
func (k *Kernel) DeleteNote(key uint32) { remove(k.loaded.Maps["notes"], key) }

// Notes returns all notes by their keys.
func (k *Kernel) Notes() map[uint32][]byte {
	notes := map[uint32][]byte{}
	var key uint32
	var text []byte
	for entries := k.loaded.Maps["notes"].Iterate(); entries.Next(&key, &text); {
		if key != identityKey {
			notes[key] = bytes.Clone(bytes.TrimRight(text, "\x00"))
		}
	}
	return notes
}

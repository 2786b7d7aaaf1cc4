package tunnel

import (
	"encoding/json"
	"io"
)

// PoolOn takes a connection that has been upgraded already.
func PoolOn(control io.ReadWriteCloser) *Pool { return &Pool{control, json.NewDecoder(control)} }

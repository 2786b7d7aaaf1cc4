// Package hugepages asks the kernel for huge pages for the heap. A member waits mostly for memory, and on a virtual machine
// much of that is for page tables. Go never asks for huge pages, and many systems give them only on request.
package hugepages

// A Region is a part of the heap that may lie in huge pages. The zero value is empty.
type Region struct {
	start           uintptr
	size, populated int
}

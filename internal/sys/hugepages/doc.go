// Package hugepages asks the kernel for huge pages for the heap.
package hugepages

package coflow

import "fmt"

// DSCP has the code points for the packets of medium coflows and for those of large ones. The zero value marks none.
type DSCP [2]uint8

// UsualDSCP is AF11 and CS1, the usual classes for bulk data and for low priority.
var UsualDSCP = DSCP{10, 8}

// ParseDSCP takes an operator's list, which may be empty.
func ParseDSCP(list []int) (DSCP, error) {
	if len(list) == 0 {
		return DSCP{}, nil
	}
	if len(list) != 2 || min(list[0], list[1]) < 1 || max(list[0], list[1]) > 63 {
		return DSCP{}, fmt.Errorf("it is %v: give two code points from 1 to 63, for medium coflows and for large ones, such as [10, 8]", list)
	}
	return DSCP{uint8(list[0]), uint8(list[1])}, nil
}

// IsZero reports whether no packet is to be marked.
func (d DSCP) IsZero() bool { return d == DSCP{} }

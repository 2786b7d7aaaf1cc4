// Package members puts real coordinators through the operator's procedures. It uses only the binary and the public client.
package members

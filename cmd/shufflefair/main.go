// Shufflefair is a coflow scheduler: its daemons, its client and its laboratory in one binary.
package main

import (
	"os"

	"github.com/shufflefair/shufflefair/internal/ops/cli"
)

func main() { os.Exit(cli.Main()) }

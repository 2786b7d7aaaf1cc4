package main

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

type stage struct {
	name    string
	cores   int
	command string
}

var stageLine = regexp.MustCompile(`^([\w-]+)\s+(\d{1,3})\s+(.+)$`)

// parsePlans returns the chosen stages, in the groups that "wait" divides them into.
func parsePlans(only *regexp.Regexp, plans ...string) ([][]stage, error) {
	var phases [][]stage
	seen := map[string]bool{}
	for _, plan := range plans {
		phase := 0
		for line := range strings.Lines(plan) {
			line = strings.TrimSpace(line)
			switch fields := stageLine.FindStringSubmatch(line); {
			case line == "" || line[0] == '#':
			case line == "wait":
				phase++
			case fields == nil:
				return nil, fmt.Errorf("%q is no stage: give a name, a number of cores and a command", line)
			case seen[fields[1]]:
				return nil, fmt.Errorf("two stages are named %s: rename one", fields[1])
			case only.MatchString(fields[1]):
				seen[fields[1]] = true
				cores, _ := strconv.Atoi(fields[2])
				for len(phases) <= phase {
					phases = append(phases, nil)
				}
				phases[phase] = append(phases[phase], stage{fields[1], cores, fields[3]})
			}
		}
	}
	if len(seen) == 0 {
		return nil, errors.New("there is no stage to run: name a plan, and check -only")
	}
	return phases, nil
}

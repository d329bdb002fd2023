package failures

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Action is what a step does to a site or a node.
type Action string

// The actions. Throttle takes a percentage of Options.ClientPacketRate, the next four a site, and the others a node.
const (
	Throttle  Action = "throttle"
	Cut       Action = "cut"
	Heal      Action = "heal"
	KillSite  Action = "kill-site"
	StartSite Action = "start-site"
	Kill      Action = "kill"
	Start     Action = "start"
	Refill    Action = "refill" // deletes the data of a killed node, and starts it
	Pause     Action = "pause"
	Slow      Action = "slow" // lets the node run for a tenth of each 50 ms
	Resume    Action = "resume"
)

var actions = []Action{Throttle, Cut, Heal, KillSite, StartSite, Kill, Start, Refill, Pause, Slow, Resume}

// Step is one fault, or its end.
type Step struct {
	// Offset is from the start of the timed load.
	Offset time.Duration
	Action Action
	Target int
}

// parseSteps reads a list such as "5s cut 2, 20s heal 2".
func parseSteps(text string, siteCount, nodeCount int, duration time.Duration) (steps []Step, err error) {
	var earliest time.Duration
	for element := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		fields := strings.Fields(element)
		if len(fields) != 3 || !slices.Contains(actions, Action(fields[1])) {
			return nil, fmt.Errorf("step is %q, expected OFFSET ACTION TARGET with an action of %v", element, actions)
		}
		step, targetCount := Step{Action: Action(fields[1])}, nodeCount
		switch step.Action {
		case Cut, Heal, KillSite, StartSite:
			targetCount = siteCount
		case Throttle:
			targetCount = 101
		default:
		}
		if step.Offset, err = time.ParseDuration(fields[0]); err != nil || step.Offset < earliest || step.Offset >= duration {
			return nil, fmt.Errorf("the offset of step %q is %s, expected at least %v and less than %v", element, fields[0], earliest, duration)
		}
		if step.Target, err = strconv.Atoi(fields[2]); err != nil || step.Target < 0 || step.Target >= targetCount {
			return nil, fmt.Errorf("the target of step %q is %s, expected 0 to %d", element, fields[2], targetCount-1)
		}
		steps, earliest = append(steps, step), step.Offset
	}
	return steps, nil
}

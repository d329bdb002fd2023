package transport

import "time"

// NewBlockingGroup returns the group of a system that has no Poller.
func NewBlockingGroup() Group { return Group{blockingReader{}} }

// SetSessionEnd does for Serve what a SessionCache does for Dial.
func (c *Conn) SetSessionEnd(sessionEnd time.Time) { c.sessionEnd = sessionEnd }

//go:build !linux

package batch

func (c *tableCache) allocateTables(capacity int) { c.tables = make([]keyTable, capacity) }

//go:build !linux

package comb

func (c *tableCache) allocateTables(capacity int) { c.tables = make([]keyTable, capacity) }

package quorummodel

import "testing"

func newBindingChecker(m bindingModel) checker { return newChecker(&m) }

func TestBindingIsSafe(t *testing.T) {
	runSafeCases(t, newBindingChecker, []safeCase[bindingModel]{
		{"3/2 losses", small, bindingModel{groupSize: 3, lossCount: 2}},
		{"4/1 loss", small, bindingModel{groupSize: 4, lossCount: 1}},
		{"4/2 losses", small, bindingModel{groupSize: 4, lossCount: 2}},
		{"5/1 loss", small, bindingModel{groupSize: 5, lossCount: 1}},
		{"6/1 loss", large, bindingModel{groupSize: 6, lossCount: 1}},
	})
}

func TestBindingCounterexamples(t *testing.T) {
	model := bindingModel{groupSize: 3, lossCount: 1}
	const start, loss = "a first start chooses ID 0; 0 takes ID 0; 1 takes ID 0; the epoch is placed on ID 0; ", "0,1 accept X; 0,1,2 are installed again; "
	runUnsafeCases(t, newBindingChecker, []unsafeCase[bindingModel]{
		{
			"the binding is ignored", model, func(m *bindingModel) { m.ignoresBinding = true }, violationSecondDigest,
			start + loss + "a first start chooses ID 1; 0 takes ID 1; 1 takes ID 1; 0,1 accept Y",
		},
		{
			"the ID is not random", model, func(m *bindingModel) { m.reusesID = true }, violationSecondDigest,
			start + loss + "a first start chooses ID 0; 0 takes ID 0; 1 takes ID 0; 0,1 accept Y",
		},
		{
			"an ID is inherited from one disk", model, func(m *bindingModel) { m.countsOtherIDs = true }, violationSecondDigest,
			start + "the disk of 0 is saved; " + loss + "a first start chooses ID 1; 1 takes ID 1; the earlier disk of 0 returns; 2 inherits ID 0 from 0,1; 0,2 accept Y",
		},
	})
}

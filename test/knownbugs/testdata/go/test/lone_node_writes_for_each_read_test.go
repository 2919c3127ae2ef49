package test

import "testing"

func TestKnownBugALoneNodeOnAzureReadsUnderOneLease(t *testing.T) {
	// Shows as: reads sent ... PUTs
	readUnderOneLease(t, "azure")
}

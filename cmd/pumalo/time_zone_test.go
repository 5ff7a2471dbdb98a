package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPOSIXTimeZones(t *testing.T) {
	summer := time.Date(2027, 7, 1, 12, 0, 0, 0, time.UTC)
	for rule, expected := range map[string]string{"PST8": "04:00 PST", "CET-1CEST,M3.5.0,M10.5.0/3": "14:00 CEST", "<+0530>-5:30": "17:30 +0530"} {
		require.Equal(t, expected, summer.In(loadPOSIXTimeZone(rule)).Format("15:04 MST"), rule)
	}
	require.Nil(t, loadPOSIXTimeZone("America/Los_Angles"))
}

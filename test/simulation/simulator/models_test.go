package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRegisterCheck(t *testing.T) {
	type step struct {
		expected, replacement contentID
		outcome               outcome
	}
	for name, testCase := range map[string]struct {
		steps   []step // sequential, after content 1 was created
		isValid bool
	}{
		"read of the saved content":      {[]step{{1, 2, outcomeApplied}, {2, 2, outcomeApplied}}, true},
		"stale read":                     {[]step{{1, 2, outcomeApplied}, {1, 1, outcomeApplied}}, false},
		"stale update refused":           {[]step{{1, 2, outcomeApplied}, {1, 3, outcomeStale}}, true},
		"stale update applied":           {[]step{{1, 2, outcomeApplied}, {1, 3, outcomeApplied}}, false},
		"false conflict":                 {[]step{{1, 2, outcomeStale}}, false},
		"unknown write applies late":     {[]step{{1, 2, outcomeUnknown}, {1, 1, outcomeApplied}, {2, 2, outcomeApplied}}, true},
		"unknown write never applies":    {[]step{{1, 2, outcomeUnknown}, {1, 3, outcomeApplied}}, true},
		"unknown write is read and lost": {[]step{{1, 2, outcomeUnknown}, {2, 2, outcomeApplied}, {1, 1, outcomeApplied}}, false},
		"failed write is read":           {[]step{{1, 2, outcomeFailed}, {2, 2, outcomeApplied}}, false},
	} {
		var operations []*registerOperation
		for index, next := range append([]step{{absentContent, 1, outcomeApplied}}, testCase.steps...) {
			operations = append(operations, &registerOperation{next.expected, next.replacement, next.outcome, int64(2*index + 1), int64(2*index + 2), false})
		}
		require.Equal(t, testCase.isValid, checkRegister(operations, 100) == nil, name)
	}
}

func TestGrowingSetCheck(t *testing.T) {
	set := growingSet{1: {visibleTime: 1}, 2: {}, 3: {isRefused: true}}
	require.NoError(t, set.checkRead([]contentID{1}, 2, 3))
	require.ErrorContains(t, set.checkRead(nil, 2, 3), "missing")
	require.ErrorContains(t, set.checkRead([]contentID{1, 1}, 2, 3), "twice")
	require.ErrorContains(t, set.checkRead([]contentID{1, 3}, 2, 3), "refused")
	require.ErrorContains(t, set.checkRead([]contentID{1, 4}, 2, 3), "never added")
	require.NoError(t, set.checkRead([]contentID{2, 1}, 2, 3))
	require.ErrorContains(t, set.checkRead([]contentID{1}, 4, 5), "missing")
}

func TestContentCheck(t *testing.T) {
	data := generateContent(7)
	content, err := identifyContent(data)
	require.NoError(t, err)
	require.Equal(t, contentID(7), content)
	data[len(data)-1] ^= 1
	_, err = identifyContent(data)
	require.Error(t, err)
}

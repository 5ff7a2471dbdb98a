//go:build simulation

package main

import (
	"runtime"
	"sync"
)

func init() {
	scheduler.runSimulation = runtime.RunSimulation
	scheduler.enterProcess = runtime.EnterSimulatedProcess
	scheduler.suspendProcess = runtime.SuspendSimulatedProcess
	scheduler.setExitHandler = runtime.SetSimulatedExitHandler
	scheduler.getProcess = runtime.GetSimulatedProcess
	scheduler.beforeLock = &sync.BeforeLock
}

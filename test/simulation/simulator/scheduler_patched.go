//go:build simulation

package main

import "runtime"

func init() {
	scheduler.runSimulation = runtime.RunSimulation
	scheduler.enterProcess = runtime.EnterSimulatedProcess
	scheduler.suspendProcess = runtime.SuspendSimulatedProcess
	scheduler.setPanicHandler = runtime.SetSimulatedPanicHandler
}

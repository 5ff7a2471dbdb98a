// Package samba runs smbd with packaging/samba/smb.conf on the mount of peer1. The Linux users work on that of peer2.
package samba

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

const (
	// gatewayHost is a loopback address that no other test binds, so that a free port stays free.
	gatewayHost = "127.4.4.5"
	// debianPython has the modules of Debian's packages.
	debianPython = "/usr/bin/python3"

	// smbd gets these accounts from nss_wrapper, instead of the machine's. The password of each user is its name.
	passwdFile = `root:x:0:0::/:/bin/false
nobody:x:65534:65534::/:/bin/false
ana:x:61001:61001::/:/bin/false
ben:x:61002:61002::/:/bin/false
vendor:x:61003:61003::/:/bin/false
`
	groupFile = "root:x:0:\nnogroup:x:65534:\nana:x:61001:\nben:x:61002:\nvendor:x:61003:\nanim:x:62001:ana,ben\n"

	// configTemplate changes only paths and addresses, and adds two shares. The share "local" is on the local disk, for comparison, and "hook" makes smbd fork.
	configTemplate = `include = $SHIPPED_CONFIG
[studio]
path = $MOUNT
[local]
path = $DIRECTORY/local
read only = no
[hook]
path = $DIRECTORY
preexec = /bin/true
[global]
interfaces = $HOST/8
bind interfaces only = yes
smb ports = $PORT
private dir = $DIRECTORY
lock directory = $DIRECTORY
state directory = $DIRECTORY
cache directory = $DIRECTORY
pid directory = $DIRECTORY
ncalrpc dir = $DIRECTORY/rpc
log file = $DIRECTORY/log.smbd
`
)

func getAbsolutePath(t *testing.T, path string) string {
	t.Helper()
	absolutePath, err := filepath.Abs(path)
	require.NoError(t, err)
	return absolutePath
}

// startGateway returns a cluster with ACLs, and a shell that has the variables of testdata/client.py.
func startGateway(t *testing.T) (*testcluster.Cluster, testshell.Shell) {
	testenv.RequireRoot(t)
	testenv.RequirePrograms(t, "smbd", "smbpasswd", "smbclient", "setfacl", "setpriv")
	if output, err := exec.Command("env", "LD_PRELOAD=libnss_wrapper.so", debianPython, "-c", "import impacket").CombinedOutput(); err != nil || len(output) > 0 {
		testenv.SkipMissing(t, "the test needs libnss-wrapper and python3-impacket: %s", output)
	}
	cluster, shell := testshell.StartCluster(t, testcluster.Options{Mounts: 2})
	cluster.Program.MustRun(t, "ring", "acl", "enable", "--config", cluster.GetNode("ring1").ConfigPath)
	cluster.Restart("peer1")
	cluster.Restart("peer2")

	listener, err := net.Listen("tcp", gatewayHost+":0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	directory := testcluster.MakeDirectory(t)
	configPath := filepath.Join(directory, "smb.conf")
	values := map[string]string{
		"SHIPPED_CONFIG": getAbsolutePath(t, "../../packaging/samba/smb.conf"), "MOUNT": cluster.Mounts[0], "DIRECTORY": directory,
		"HOST": gatewayHost, "PORT": strconv.Itoa(listener.Addr().(*net.TCPAddr).Port),
	}
	config := os.Expand(configTemplate, func(name string) string { return values[name] })
	for name, content := range map[string]string{"smb.conf": config, "passwd": passwdFile, "group": groupFile} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	environment := []string{"LD_PRELOAD=libnss_wrapper.so", "NSS_WRAPPER_PASSWD=" + directory + "/passwd", "NSS_WRAPPER_GROUP=" + directory + "/group"}
	for _, user := range []string{"ana", "ben", "vendor"} {
		command := exec.Command("smbpasswd", "-c", configPath, "-s", "-a", user)
		command.Env, command.Stdin = environment, strings.NewReader(strings.Repeat(user+"\n", 2))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	startServer(t, directory, environment)
	testcluster.WaitUntil(t, func() error {
		connection, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			return err
		}
		return connection.Close()
	})
	for name, value := range values {
		shell = shell.WithVariable("SMB_"+name, value)
	}
	return cluster, shell.WithVariable("PYTHONPATH", getAbsolutePath(t, "testdata")).WithVariable("PYTHONDONTWRITEBYTECODE", "1")
}

func startServer(t *testing.T, directory string, environment []string) {
	server := exec.Command("smbd", "--foreground", "--no-process-group", "--configfile", directory+"/smb.conf", "--log-basename", directory)
	server.Env, server.SysProcAttr = environment, &syscall.SysProcAttr{Setpgid: true}
	_, err := server.StdinPipe() // smbd exits at the end of this pipe, if the test's process dies.
	require.NoError(t, err)
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		require.NoError(t, syscall.Kill(-server.Process.Pid, syscall.SIGKILL))
		_ = server.Wait() // It reports the signal.
		if log, _ := os.ReadFile(directory + "/log.smbd"); t.Failed() {
			t.Logf("the log of smbd:\n%s", log)
		}
	})
}

// runCase calls a function of a module in testdata, and returns its output.
func runCase(shell testshell.Shell, module, function string) string {
	return shell.MustRun(fmt.Sprintf(`%s -c 'import client, %s; client.run_case(%[2]s.%s)'`, debianPython, module, function))
}

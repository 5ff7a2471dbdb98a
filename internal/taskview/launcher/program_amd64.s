#include "go_asm.h"
#include "textflag.h"

// The numbers of the system calls.
#define SYS_read 0
#define SYS_socket 41
#define SYS_connect 42
#define SYS_sendmsg 46
#define SYS_getsockopt 55
#define SYS_execve 59
#define SYS_getuid 102
#define SYS_getgid 104
#define SYS_capset 126
#define SYS_prctl 157
#define SYS_exit_group 231
#define SYS_unshare 272

#define ADDRESS(offset) $(const_dataAddress+offset)
#define INVOKE(number, first, second, third) MOVQ first, DI; MOVQ second, SI; MOVQ third, DX; MOVQ $number, AX; SYSCALL
#define EXPECT(result, label) CMPQ AX, result; JNE label

// runLauncher is never called: buildImage copies its code, so it must refer to no symbol. doc.go describes the steps.
// BX has the address of the data, and R12 the socket.
TEXT ·runLauncher(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ $const_dataAddress, BX

	// Steps 1 and 2
	MOVQ $0, R10
	MOVQ $0, R8
	INVOKE(SYS_prctl, $const_setNoNewPrivileges, $1, $0)
	EXPECT($0, exit)
	INVOKE(SYS_capset, ADDRESS(data_capabilityHeader), ADDRESS(data_raisedCapabilities), $0)
	EXPECT($0, drop)

	// Step 3. If socket fails, so does connect.
	INVOKE(SYS_socket, $const_socketFamily, $const_socketType, $0)
	MOVQ AX, R12
	INVOKE(SYS_connect, R12, ADDRESS(data_address), $const_addressLength)
	EXPECT($0, drop)
	MOVQ ADDRESS(data_listener), R10
	MOVQ ADDRESS(data_listenerLength), R8
	INVOKE(SYS_getsockopt, R12, $const_socketLevel, $const_peerCredentialsOption)
	EXPECT($0, drop)
	MOVQ data_listener(BX), AX // the process ID and the user ID
	EXPECT(data_expectedListener(BX), drop)

	// Steps 4 and 5
	INVOKE(SYS_read, R12, ADDRESS(data_buffer), $1)
	EXPECT($1, drop)
	INVOKE(SYS_unshare, $const_mountNamespaceFlag, $0, $0)
	EXPECT($0, drop)

	// Steps 6 and 7
	INVOKE(SYS_getuid, $0, $0, $0)
	MOVL AX, data_proofUserID(BX)
	INVOKE(SYS_getgid, $0, $0, $0)
	MOVL AX, data_proofGroupID(BX)
	INVOKE(SYS_sendmsg, R12, ADDRESS(data_message), $const_sendFlags)
	EXPECT($1, drop)
	INVOKE(SYS_read, R12, ADDRESS(data_buffer), $1)

drop:
	// Steps 8 and 9. The stack has the argument count, the arguments, a null pointer, and the environment.
	INVOKE(SYS_capset, ADDRESS(data_capabilityHeader), ADDRESS(data_noCapabilities), $0)
	EXPECT($0, exit)
	MOVQ 0(SP), AX
	LEAQ 16(SP), R12
	LEAQ (R12)(AX*8), R13
	INVOKE(SYS_execve, (R12), R12, R13)

exit:
	INVOKE(SYS_exit_group, $const_failureExitCode, $0, $0)
	JMP exit

DATA ·codeAddress(SB)/8, $·runLauncher(SB)
GLOBL ·codeAddress(SB), NOPTR, $8

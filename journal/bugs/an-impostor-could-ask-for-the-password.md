# An impostor could ask for a command's password

**The failure.** Without `--tls-ca`, a command accepted a server with no TLS, or with a placeholder certificate. MySQL's protocol lets such a server ask for the password itself, and the driver sent it. So whoever could answer at a node's address got root's password, even if the real node had a publicly signed certificate.

| option | why not |
|---|---|
| Leave it, as MySQL's client does | It is a leak on the defaults, of the one password that opens every tenant. |
| Insist on a certificate for any other machine | Nodes have none by default, so every script that runs a command across a network would break, though most never send the password. |
| Remember each node's certificate, as SSH does | A placeholder changes at every start, and commands keep no state. |
| **Send only a scramble, unless the certificate has been verified** | Chosen. |

**The fix.** The driver has no setting for this, so package `login` replaces its two plugins that send passwords. A login that is asked for the password is made again, insisting on a certificate that the machine's authorities have signed.

**What it costs.** With no certificates, an account that has a salted hash fails at a node that has not seen its password since starting, and works at one that has. The error names the flag. **What remains:** an impostor can relay a scramble or test guesses against it, which only `--tls-ca` prevents. The source of a move is still sent its password, because the library that reads its binary log has no such hook.

The test is `TestAPasswordGoesToAnotherMachineOnlyIfThatProvesWhoItIs`.

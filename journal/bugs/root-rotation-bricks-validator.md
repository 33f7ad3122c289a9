# One command run as root kept a validator from starting again

Found by an independent tester (a model), in the area of the operator's tools.

## How it showed

Root ran `validator rotate-key`, or just `status`, in the service's home. That left a key or a profile which the service could not read, and nothing showed until the next start.

## The cause

New files belong to whoever runs the command, and most commands replace the profile.

## The fix

`home.Find`, through which every command goes, refuses root in another user's home and names the `sudo -u` to use. Permissions already keep other users out.

| Option | Why not |
| --- | --- |
| Give each new file its folder's owner | Keys, locks, geneses, states and the nodes' data each have their own writer, and one that is missed brings the bug back |
| Go by the owner of the home itself | A container that runs as root on a user's mounted folder is sound, and would be refused. So the check goes by `signing/`, `genesis/` or `keys/`, which Harbor makes |

## Tests

`TestRootIsKeptOutOfAnotherUsersHome`. It goes through `Find` only when run as root, and otherwise calls the check with root's id.

## The cost

A service that runs as root in a home that a user made must first `chown -R` it. So must a home that root has already spoiled.

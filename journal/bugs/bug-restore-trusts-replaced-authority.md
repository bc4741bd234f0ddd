# A restore trusted a replaced authority, or kept revoked certificates

**Found by** independent testers (models). A backup from before an authority's replacement trusted the old
authority again, with only a paragraph of warning. A backup from after step 1 of a replacement was restored with
its replicas' old certificates, also one that had been revoked since.

**Cause.** A backup cannot know later changes. In the second case the restore could only issue certificates from
the new authority, which the other side might not trust yet, so it issued none.

**Fix.** `authority.key` keeps the old key until `drop-authority`, so a restore always replaces every certificate,
from the authority that was in use. If that key was lost, it uses the new one and says so. `backup restore` shows the
fingerprint of each authority that it would trust, and asks. With `--replace-authority`, the restored group has a new
authority and never trusts the old one.

**What cannot be fixed.** The restore's only input is the backup, which has the same bytes whether or not the
authority was replaced later. The other side refuses such a group, so no release is made. Replacing the authority at
every restore would need no question, but every restore of the coordinator would then need a new file at each site
and each analyst, and a site would still trust the coordinator's old authority.

**Tests.** The last two of `tests/recovery/test_backup.py`. The first replaces an expected failure which demanded that
the restore know of the replacement by itself.

**Cost.** One more question in `backup restore`.

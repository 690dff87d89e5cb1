# Rotations ended an overlap early, and `token list` hid valid tokens

**Found by** an independent test of the operator's tools. After nine rotations with an overlap of 30 days, the first tokens got 401. After one,
`token list` was empty while a personal token could still derate.

**Cause.** `rotate_tokens` kept eight earlier sets, expired or not. `token list` read only the present set.

**Fix.** Every unexpired set is kept, and its personal tokens are listed with their expiry.

**Cost.** A request is compared with three more tokens for each unexpired set.

**Tests:** `test_no_number_of_rotations_ends_an_overlap_early`, `test_list_has_each_personal_token_until_it_expires`.

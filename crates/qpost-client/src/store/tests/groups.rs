//! The stored keys of groups.

use qpost_messaging::groups::{DropboxSize, Group, Reading};

use super::super::groups::GROUPS;
use super::*;

fn apply_reading(party: &Party, round: Round) {
    let size = DropboxSize { line_count: round, ..DropboxSize::default() };
    let first_line = round.saturating_sub(100);
    let reading =
        Reading { round, commit_round: round, size, first_line, epoch_rounds: 100, has_unread_own_cell: false };
    party.update(|records| {
        records.handle_group_event(|group| group.handle_reading(&reading, &mut Rng::seed_from_u64(round)))
    });
}

#[test]
fn key_of_an_epoch_is_erased_once_its_cells_have_expired_or_the_user_has_left() {
    for has_left in [false, true] {
        let owner = Party::create(0);
        let create_group = |name: &str| {
            let group = Group::create_group(owner.contact.id, name.into(), &mut Rng::seed_from_u64(name.len() as u64));
            owner.update(|records| records.insert_group(&group))
        };
        let [id, _] = ["desk", "other"].map(create_group);
        apply_reading(&owner, 1);
        let old_record = owner.update(|records| records.get(GROUPS, (id.0.into(), 0, 0))).unwrap();
        let can_decrypt = || owner.update(|records| Ok(records.tables.decrypt_record(&old_record)?)).is_some();
        apply_reading(&owner, 101);
        assert!(can_decrypt());
        if has_left {
            run_call(owner.client.leave_group(id));
        } else {
            apply_reading(&owner, 300);
        }
        assert!(!can_decrypt());
        assert_eq!(owner.update(|records| records.list_groups()).len(), 2);
    }
}

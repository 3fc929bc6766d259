//! The polls that give way to their partner. The first part of a reply has a poll's cell only if its
//! [partner](get_partner_column) is a dummy, and the second part arrives one round later, if at all.

use qpost_protocol::parameters::{COLUMN_COUNT, FETCH_CELLS};
use qpost_protocol::reply::get_partner_column;

use super::choice::{Poll, Rank};

/// The lowest class that gives way in a small backlog: 32 cells of one sender in 64 rounds.
const MIN_FLOOD_CLASS: u32 = 6;

/// The facts of a fetch on which the choice within its pairs depends.
#[derive(Clone, Copy)]
pub(super) struct PairRule {
    pub has_second_part: bool,
    /// The columns that win a tie in a large backlog. Without a preference, the older cell does.
    pub prefers_first_half: Option<bool>,
    /// Whether more cells wait than one part returns, or a search may find as many.
    pub has_large_backlog: bool,
}

/// Returns `polls` without those that give way.
///
/// Without a second part, that is the worse poll of each pair. Otherwise it is each that repeats an unanswered one, and at most one
/// whose partner has a lower class, so that a flood does not delay ordinary mail, and ordinary mail takes little of the rate at which a
/// backlog is read.
pub(super) fn resolve_pairs(
    polls: [Option<(Rank, Poll)>; COLUMN_COUNT],
    PairRule { has_second_part, prefers_first_half, has_large_backlog }: PairRule,
) -> [Option<Poll>; COLUMN_COUNT] {
    // The two fetches of one pass prefer different columns, since the matching plans one poll for each.
    let get_order = |column: usize| {
        let (rank, poll) = polls[column].as_ref()?;
        Some((*rank, has_large_backlog && prefers_first_half == Some(column >= FETCH_CELLS), poll))
    };
    let find_ranks = |column: usize| {
        let (own, partner) = get_order(column).zip(get_order(get_partner_column(column)))?;
        (partner < own).then_some((partner.0, own.0))
    };
    let ranks: [_; COLUMN_COUNT] = std::array::from_fn(find_ranks);
    let find_sender = |column: usize| match polls[column] {
        Some((_, Poll::Cell(key))) => key.sender,
        _ => None,
    };
    let is_outclassed = |&column: &usize| {
        // Failures raise the class of a cell, for which the later ones of its sender wait.
        find_sender(column).is_none_or(|sender| find_sender(get_partner_column(column)) != Some(sender))
            && ranks[column].is_some_and(|(better, own)| {
                own.class > better.class && (has_large_backlog || own.class >= MIN_FLOOD_CLASS)
            })
    };
    let outclassed_column = (0..COLUMN_COUNT).filter(is_outclassed).min_by_key(|&column| ranks[column]);
    std::array::from_fn(|column| {
        let gives_way = ranks[column].is_some_and(|(better, own)| {
            !has_second_part || own.unanswered_count > better.unanswered_count || outclassed_column == Some(column)
        });
        polls[column].clone().filter(|_| !gives_way).map(|(_, poll)| poll)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the columns that keep their poll. `classes` has that of each column's poll, or 0 for a dummy.
    fn list_kept_columns(classes: [u32; COLUMN_COUNT], has_second_part: bool) -> Vec<usize> {
        let polls = std::array::from_fn(|column| {
            let rank = Rank { unanswered_count: 0, class: classes[column], poll_count: 0 };
            (rank.class > 0).then_some((rank, Poll::IndexPage { column, index: 0 }))
        });
        resolve_pairs(polls, PairRule { has_second_part, prefers_first_half: None, has_large_backlog: false })
            .iter()
            .flatten()
            .map(Poll::get_column)
            .collect()
    }

    #[test]
    fn one_poll_of_a_flood_gives_way_to_ordinary_mail_and_one_of_each_pair_without_a_second_part() {
        let classes = [9, 2, 9, 3, 0, 5, 1, 9, 9, 2, 9, 0];
        assert_eq!(list_kept_columns(classes, true), [1, 2, 3, 5, 6, 7, 8, 9, 10]);
        assert_eq!(list_kept_columns(classes, false), [1, 2, 5, 6, 9, 10]);
    }
}

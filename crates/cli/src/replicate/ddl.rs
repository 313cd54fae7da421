//! Changes to tables that others are reading.

use crate::dump::postgres::{dollar_quoted, literal};

/// A block that runs the PL/pgSQL `statements`, all or none.
///
/// A reader may hold one table and ask for another, so the block gives up its locks and tries again rather than deadlock. If a
/// user's view is in the way, it raises a message of this `level`, which says what to do.
pub fn beside_readers(statements: &str, level: Level) -> String {
    let (level, hint) = match level {
        Level::Error => ("EXCEPTION", "Drop what depends on it, run troth replicate again, and then make that anew."),
        Level::Warning(hint) => ("WARNING", hint),
    };
    let hint = literal(hint);
    let body = format!(
        "DECLARE patience_ms integer := 0; detail text; old_name text; BEGIN LOOP
            patience_ms := patience_ms + 200;
            BEGIN
                PERFORM set_config('lock_timeout', patience_ms::text, true);
                {statements}
                PERFORM set_config('lock_timeout', '0', true);
                EXIT;
            EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
                PERFORM pg_sleep(0.2);
            WHEN dependent_objects_still_exist OR feature_not_supported OR undefined_function THEN
                GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
                RAISE {level} 'the replica cannot follow the ledger''s schema: %', SQLERRM USING DETAIL = detail, HINT = {hint};
                EXIT;
            END;
        END LOOP; END"
    );
    format!("DO {};", dollar_quoted(&body))
}

#[derive(Clone, Copy)]
pub enum Level {
    /// The command stops, and the replica stays as it was.
    Error,
    /// The statements are left out, with this hint.
    Warning(&'static str),
}
